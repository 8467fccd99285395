// The part that a rank plays in the program: the command that it runs, and its place in each set.
// Kept files carry the role of the rank that sealed them, and go only to a rank that still has it.
#pragma once

#include <map>
#include <vector>

#include "directory/view.hpp"

namespace pset::keep {

// Sets go by a digest of their names.
struct Role {
  uint32_t program = 0;
  std::map<uint64_t, uint32_t> places;
  std::vector<uint64_t> sets;  // all that exist, sorted
  bool operator==(const Role&) const = default;
  PSET_FIELDS(program, places, sets)
};

[[nodiscard]] Role role_in(const View& view, ProcessId process, uint32_t program);

// Whether files of the first role fit the second. Sets may have been made or deleted, unless the
// rank was in one that has gone and is in one that is new.
[[nodiscard]] bool fits(const Role& then, const Role& now);

}  // namespace pset::keep
