#include "directory/diff.hpp"

#include <algorithm>
#include <unordered_map>

namespace pset {
namespace {

struct Gap {
  size_t removed = 0;
  size_t inserted = 0;
};

// How far into each list the nearest slot that they share is. Looking in both at the same pace
// keeps a slot that has moved far from being taken for the place where the lists agree again.
Gap find_gap(std::span<const Slot> before, std::span<const Slot> after) {
  if (before.empty() || after.empty()) return {before.size(), after.size()};
  std::unordered_map<Slot, size_t> seen_before;
  std::unordered_map<Slot, size_t> seen_after;
  for (size_t depth = 0; depth < std::max(before.size(), after.size()); ++depth) {
    if (depth < before.size()) {
      const auto shared = seen_after.find(before[depth]);
      if (shared != seen_after.end()) return {depth, shared->second};
      seen_before.emplace(before[depth], depth);
    }
    if (depth < after.size()) {
      const auto shared = seen_before.find(after[depth]);
      if (shared != seen_before.end()) return {shared->second, depth};
      seen_after.emplace(after[depth], depth);
    }
  }
  return {before.size(), after.size()};
}

}  // namespace

std::vector<Splice> diff(std::span<const Slot> before, std::span<const Slot> after) {
  std::vector<Splice> splices;
  const size_t size = after.size();
  for (;;) {
    const size_t equal = std::ranges::mismatch(before, after).in1 - before.begin();
    before = before.subspan(equal);
    after = after.subspan(equal);
    if (before.empty() && after.empty()) return splices;
    const Gap gap = find_gap(before, after);
    splices.push_back({static_cast<uint32_t>(size - after.size()),
                       static_cast<uint32_t>(gap.removed), to_runs(after.first(gap.inserted))});
    before = before.subspan(gap.removed);
    after = after.subspan(gap.inserted);
  }
}

}  // namespace pset
