#pragma once

#include <stdexcept>
#include <string>

#include "pset.h"

namespace pset::mpi {

// A failure of this library's own. Those of libpset are pset::Error.
class Refusal : public std::runtime_error {
 public:
  Refusal(pset_status status, const std::string& why) : std::runtime_error(why), status_(status) {}
  pset_status status() const { return status_; }

 private:
  pset_status status_;
};

inline void require(bool condition, const std::string& otherwise) {
  if (!condition) throw Refusal(PSET_BAD_ARGUMENT, otherwise);
}

}  // namespace pset::mpi
