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
    bool is_found = false;
    for_each_range(ranks, [&](uint32_t first, uint32_t end) {
      const auto next = ends_.lower_bound(end);
      is_found = is_found || (next != ends_.begin() && first < std::prev(next)->second);
    });
    return is_found;
  }

  // The lowest rank that it lacks.
  [[nodiscard]] uint32_t first_gap() const { return contains(0) ? ends_.begin()->second : 0; }

  [[nodiscard]] uint32_t count() const {
    uint32_t total = 0;
    for (const auto& [first, end] : ends_) total += end - first;
    return total;
  }

  void add(const Runs& ranks) {
    for_each_range(ranks, [&](uint32_t first, uint32_t end) {
      cut(first, end);
      if (const auto above = ends_.extract(end)) end = above.mapped();
      if (first > 0 && contains(first - 1)) first = std::prev(ends_.lower_bound(first))->first;
      ends_[first] = end;
    });
  }

  void remove(const Runs& ranks) {
    for_each_range(ranks, [&](uint32_t first, uint32_t end) { cut(first, end); });
  }

 private:
  // Calls `visit(first, end)` once for a run of neighbours, and else for each of its ranks.
  template <class Visit>
  static void for_each_range(const Runs& ranks, Visit visit) {
    for (const Run& run : ranks) {
      const uint32_t step = run.stride == 1 ? run.count : 1;
      for (uint32_t position = 0; position < run.count; position += step)
        visit(run.at(position), run.at(position) + step);
    }
  }

  void cut(uint32_t first, uint32_t end) {
    if (contains(end)) ends_.try_emplace(end, std::prev(ends_.upper_bound(end))->second);
    const auto next = ends_.erase(ends_.lower_bound(first), ends_.lower_bound(end));
    if (next != ends_.begin()) std::prev(next)->second = std::min(std::prev(next)->second, first);
  }

  std::map<uint32_t, uint32_t> ends_;  // of each range, by its first rank

 public:
  PSET_ALL_FIELDS(ends_)
};

}  // namespace pset
