// Keeps the directory up with the committed log.
#pragma once

#include <vector>

#include "agreement/log.hpp"
#include "node/node.hpp"

namespace pset {

class Applier {
 public:
  explicit Applier(Log& log) : log_(log) {}

  // Applies a slice of what is committed, so that a long replay doesn't hold up beats.
  [[nodiscard]] Result<> advance(std::vector<Applied>& applied);

  [[nodiscard]] Index index() const { return index_; }
  [[nodiscard]] bool behind() const { return index_ < log_.commit(); }
  [[nodiscard]] const Directory& directory() const { return directory_; }
  [[nodiscard]] Result<SetPointer> history(const SetName& set);

 private:
  Log& log_;
  Directory directory_;
  Index index_;
};

}  // namespace pset
