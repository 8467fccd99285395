// Which spares can take whose place.
#pragma once

#include <map>
#include <optional>

#include "directory/directory.hpp"

namespace pset {

// Spares of one kind can take the same places.
struct Kind {
  uint32_t launch = 0;
  Family family;
  auto operator<=>(const Kind&) const = default;
};
[[nodiscard]] Kind kind_of(const Directory& directory, ProcessId process);

// What a spare must have. Each part that is absent allows any.
struct Need {
  std::optional<uint32_t> launch;
  std::optional<Family> family;
  bool some_family = false;  // any but 0
  auto operator<=>(const Need&) const = default;

  // Calls `visit(Value&)` for each kind that meets it.
  template <class Value, class Visit>
  void for_each_match(std::map<Kind, Value>& kinds, Visit visit) const {
    for (auto item = kinds.lower_bound({launch.value_or(0)}); item != kinds.end(); ++item) {
      const Kind& kind = item->first;
      if (launch && kind.launch != *launch) return;
      if (family ? kind.family == *family : !some_family || kind.family != Family())
        visit(item->second);
    }
  }
};

// To work beside `member`, or in its place. A rank that never came is of launch 0, and of no family
// in particular. The ranks of a family that has died out are left to the next family.
[[nodiscard]] Need need_of(const Directory& directory, ProcessId member, bool same_launch);

}  // namespace pset
