// The part that a rank plays in the program: the command that it runs, and its place in each set.
// Kept files carry the role of the rank that sealed them, and go only to a rank that still has it.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "directory/id_set.hpp"
#include "directory/view.hpp"

namespace pset::keep {

// Sets go by a digest of their names.
struct Role {
  uint32_t program = 0;
  std::map<uint64_t, uint32_t> places;
  std::vector<uint64_t> sets;  // all that count, sorted
  bool operator==(const Role&) const = default;
  PSET_FIELDS(program, places, sets)
};

// The bounds of one among many worlds. A set that reaches beyond them is no part of any role, since
// another world's end changes the places in it.
struct WorldBounds {
  IdSet members;
  // The sets that the layout makes span worlds. The last world to run has such a set to itself.
  std::set<std::string> spanning_sets;
};

// Without `bounds`, every set counts.
[[nodiscard]] Role role_in(const View& view, ProcessId process, uint32_t program,
                           const std::optional<WorldBounds>& bounds);

// Whether files of the first role fit the second. Sets may have been made or deleted, unless the
// rank was in one that has gone and is in one that is new.
[[nodiscard]] bool fits(const Role& then, const Role& now);

}  // namespace pset::keep
