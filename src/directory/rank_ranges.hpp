// A set of ranks that is small as long as they mostly lie side by side.
#pragma once

#include <algorithm>
#include <map>

#include "base/runs.hpp"

namespace pset {

class RankRanges {
 public:
  [[nodiscard]] bool contains(uint32_t rank) const {
    const auto next = ends_.upper_bound(rank);
    return next != ends_.begin() && rank < std::prev(next)->second;
  }

  [[nodiscard]] bool contains_any(const Runs& ranks) const {
    return std::ranges::any_of(expand(ranks), [&](uint32_t rank) { return contains(rank); });
  }

  // The lowest rank that it lacks.
  [[nodiscard]] uint32_t first_gap() const { return contains(0) ? ends_.begin()->second : 0; }

  [[nodiscard]] uint32_t count() const {
    uint32_t total = 0;
    for (const auto& [first, end] : ends_) total += end - first;
    return total;
  }

  void add(const Runs& ranks) {
    for_each_number(ranks, [&](uint32_t rank) {
      if (contains(rank)) return;
      const auto above = ends_.extract(rank + 1);
      const uint32_t first =
          rank > 0 && contains(rank - 1) ? std::prev(ends_.upper_bound(rank))->first : rank;
      ends_[first] = above ? above.mapped() : rank + 1;
    });
  }

 private:
  std::map<uint32_t, uint32_t> ends_;  // of each range, by its first rank

 public:
  PSET_ALL_FIELDS(ends_)
};

}  // namespace pset
