// Which spares can take whose place.
#pragma once

#include <optional>

#include "directory/directory.hpp"

namespace pset {

// What a spare must have. Each part that is absent allows any.
struct Need {
  std::optional<Family> family;
  std::optional<uint32_t> launch;
  auto operator<=>(const Need&) const = default;

  [[nodiscard]] bool is_met_by(const Directory& directory, ProcessId spare) const;
};

// To work beside `member`, or in its place, in a set that is repaired in this way. A rank that never
// came is of launch 0, and of no family in particular.
[[nodiscard]] Need need_of(const Directory& directory, ProcessId member, pset_repair repair);

}  // namespace pset
