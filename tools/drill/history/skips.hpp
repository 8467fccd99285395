// Version numbers skip ahead after a restart that may have lost commits: see docs/promises.md.
#pragma once

#include <cstdint>

namespace pset::drill {

// The first of the unbroken row that `version` is in. No drill gives a name a million versions.
[[nodiscard]] constexpr uint64_t first_in_row(uint64_t version) {
  return version - (version - 1) % 1'000'000;
}

}  // namespace pset::drill
