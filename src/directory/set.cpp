#include "directory/set.hpp"

namespace pset {

Result<SetPointer> next_version(const Set* previous, const SetChange& change, Index index,
                                Epoch epoch) {
  const bool afresh = change.whole || previous == nullptr;
  Result<Members> members = (afresh ? Members() : previous->members).spliced(change.splices);
  if (!members) {
    return fail(members.error().status, "{}: {}", to_string(change.set), members.error().message);
  }
  return std::make_shared<const Set>(Set{change.set, epoch, index, *std::move(members),
                                         change.digest, change.repair,
                                         afresh ? change.parents : previous->parents});
}

PackedSet pack(const Set& set) {
  return {{.set = set.id,
           .whole = true,
           .splices = {{0, 0, set.members.slot_runs()}},
           .digest = set.digest,
           .repair = set.repair,
           .parents = set.parents,
           .epoch = set.epoch},
          set.index};
}

Result<SetPointer> unpack(const PackedSet& packed) {
  return next_version(nullptr, packed.whole, packed.index, packed.whole.epoch);
}

std::string encode_set(const Set& set) { return encode(pack(set)); }

Result<SetPointer> decode_set(std::string_view bytes) {
  return decode<PackedSet>(bytes).and_then(unpack);
}

}  // namespace pset
