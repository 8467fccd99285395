#include "planning/holes.hpp"

#include <algorithm>

namespace pset {

HoleFinder::HoleFinder(const IdSet& sought) : sought_(sought) {
  sought.for_each_apart({}, [&](ProcessId id) { rising_.push_back(id.value); });
}

Holes HoleFinder::in(const Members& list) const {
  Holes holes;
  list.tree().for_each_leaf(
      [&](std::span<const Run> runs, uint32_t rank) { add(runs, rank, holes); });
  return holes;
}

void HoleFinder::add(std::span<const Run> runs, uint32_t rank, Holes& holes) const {
  const Slot least = rising_.empty() ? kVacantBit : rising_.front();
  const Slot greatest = rising_.empty() ? 0 : rising_.back();
  for (const Run& run : runs) {
    const Slot low = lowest_of(run);
    const Slot high = highest_of(run);
    if (is_vacant(low) || is_vacant(high)) {
      add_one_by_one(run, rank, holes);
    } else if (low <= greatest && high >= least) {
      add_sought(run, rank, holes);
    }
    rank += run.count;
  }
}

void HoleFinder::add_sought(const Run& run, uint32_t rank, Holes& holes) const {
  if (run.count <= 2 || run.stride == 0) return add_one_by_one(run, rank, holes);
  const std::span<const Slot> within(std::ranges::lower_bound(rising_, lowest_of(run)),
                                     std::ranges::upper_bound(rising_, highest_of(run)));
  if (within.size() > run.count) return add_one_by_one(run, rank, holes);
  const auto earlier = static_cast<ptrdiff_t>(holes.size());
  for (const Slot slot : within) {
    if (const auto position = position_in(run, slot)) holes.push_back({rank + *position, slot});
  }
  if (run.stride < 0) std::reverse(holes.begin() + earlier, holes.end());
}

void HoleFinder::add_one_by_one(const Run& run, uint32_t rank, Holes& holes) const {
  for (uint32_t position = 0; position < run.count; ++position) {
    const Slot slot = run.at(position);
    if (is_vacant(slot) || sought_.contains(ProcessId(slot)))
      holes.push_back({rank + position, slot});
  }
}

std::vector<Splice> splices_for(const Holes& holes) {
  std::vector<Splice> splices;
  uint32_t dropped = 0;
  uint32_t next_rank = 0;
  for (const Hole& hole : holes) {
    if (splices.empty() || hole.rank != next_rank) splices.push_back({hole.rank - dropped});
    next_rank = hole.rank + 1;
    ++splices.back().removed;
    if (hole.filling == 0) {
      ++dropped;
    } else {
      append(splices.back().inserted, hole.filling);
    }
  }
  return splices;
}

}  // namespace pset
