// One version of one set.
#pragma once

#include <memory>
#include <string>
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

// The version that `change` makes in entry `index`. `previous` is the version before, and may be
// null if the change is whole.
[[nodiscard]] Result<SetPointer> next_version(const Set* previous, const SetChange& change,
                                              Index index, Epoch epoch);

// A set in a form that can be a field of a message.
struct PackedSet {
  SetChange whole;
  Index index;
  PSET_FIELDS(whole, index)
};
[[nodiscard]] PackedSet pack(const Set& set);
[[nodiscard]] Result<SetPointer> unpack(const PackedSet& packed);

[[nodiscard]] std::string encode_set(const Set& set);
// Safe on any bytes.
[[nodiscard]] Result<SetPointer> decode_set(std::string_view bytes);

}  // namespace pset
