// What every use of libsodium needs.
#pragma once

#include <sodium.h>

#include <string_view>

#include "base/result.hpp"

namespace pset {

inline void start_sodium() {
  static const int started = sodium_init();
  PSET_ASSERT(started >= 0);
}

inline const unsigned char* as_bytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

}  // namespace pset
