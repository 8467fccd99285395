#include "planning/diff.hpp"

#include <algorithm>
#include <optional>

#include "directory/id_table.hpp"

namespace pset {
namespace {

struct Gap {
  size_t removed = 0;
  size_t inserted = 0;
};

// A list from some rank on, and where the slots are that have been looked at.
class Rest {
 public:
  explicit Rest(std::span<const Slot> list) : list_(list) {}

  [[nodiscard]] uint32_t rank() const { return rank_; }
  [[nodiscard]] std::span<const Slot> slots() const { return list_.subspan(rank_); }
  void skip(size_t count) { rank_ += count; }

  void look_at(size_t depth) { ranks_[key_of(slots()[depth])] = rank_ + depth + 1; }
  // Of a slot that has been looked at, if it is less deep than `limit`.
  [[nodiscard]] std::optional<size_t> depth_of(Slot slot, size_t limit) const {
    const uint32_t after = ranks_.get(key_of(slot));
    if (after <= rank_ || after - rank_ > limit) return std::nullopt;
    return after - rank_ - 1;
  }

 private:
  static ProcessId key_of(Slot slot) {
    return ProcessId(2 * owner(slot).value + (slot >= kVacantBit ? 1 : 0));
  }

  std::span<const Slot> list_;
  uint32_t rank_ = 0;
  IdTable<uint32_t> ranks_;  // each plus one
};

// How far into each list the nearest slot that they share is. Looking in both at the same pace
// keeps a slot that has moved far from being taken for the place where the lists agree again.
Gap find_gap(Rest& before, Rest& after) {
  const Gap all{before.slots().size(), after.slots().size()};
  if (all.removed == 0 || all.inserted == 0) return all;
  // By far the commonest: one member takes another's rank.
  if (all.removed > 1 && all.inserted > 1 && before.slots()[1] == after.slots()[1]) return {1, 1};
  for (size_t depth = 0; depth < std::max(all.removed, all.inserted); ++depth) {
    if (depth < all.removed) {
      if (const auto shared = after.depth_of(before.slots()[depth], depth)) return {depth, *shared};
      before.look_at(depth);
    }
    if (depth < all.inserted) {
      const auto shared = before.depth_of(after.slots()[depth], depth + 1);
      if (shared) return {*shared, depth};
      after.look_at(depth);
    }
  }
  return all;
}

}  // namespace

std::vector<Splice> diff(std::span<const Slot> before, std::span<const Slot> after) {
  std::vector<Splice> splices;
  Rest old(before);
  Rest fresh(after);
  for (;;) {
    const size_t equal =
        std::ranges::mismatch(old.slots(), fresh.slots()).in1 - old.slots().begin();
    old.skip(equal);
    fresh.skip(equal);
    if (old.slots().empty() && fresh.slots().empty()) return splices;
    const Gap gap = find_gap(old, fresh);
    splices.push_back({fresh.rank(), static_cast<uint32_t>(gap.removed),
                       to_runs(fresh.slots().first(gap.inserted))});
    old.skip(gap.removed);
    fresh.skip(gap.inserted);
  }
}

}  // namespace pset
