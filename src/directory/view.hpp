// The sets at one epoch. The daemon and libpset keep theirs by applying the same changes.
#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "directory/members.hpp"

namespace pset {

struct Set {
  SetName id;
  Epoch epoch;  // that made this version
  Index index;  // of the entry that made it
  Members members;
  uint64_t digest = 0;
  pset_repair repair = PSET_REPAIR_REPLACE;
  std::vector<std::string> parents;
};
using SetPointer = std::shared_ptr<const Set>;

// A copy is cheap, and is not affected by changes to the original.
class View {
 public:
  [[nodiscard]] Epoch epoch() const;
  // Null if there is no such set now.
  [[nodiscard]] SetPointer find(std::string_view name) const;
  // The highest version that the name has had, deleted or not; 0 if none.
  [[nodiscard]] Version last_version(std::string_view name) const;
  // How many meetings have held on the set's current version.
  [[nodiscard]] uint64_t meetings(std::string_view name) const;
  // In byte order of their names.
  [[nodiscard]] std::vector<SetPointer> sets() const;

  // Takes the change's `sets` and `met`.
  [[nodiscard]] Result<> apply(Index index, const Change& change);

  // The whole view as bytes, for a process that has just come.
  [[nodiscard]] std::string snapshot() const;
  [[nodiscard]] static Result<View> from_snapshot(std::string_view bytes);
};

}  // namespace pset
