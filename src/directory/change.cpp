#include "directory/change.hpp"

#include <algorithm>
#include <cstdlib>

namespace pset {

std::vector<ProcessId> Departed::among(const std::set<ProcessId>& some) const {
  std::vector<ProcessId> named;
  for (const Run& run : processes) {
    const auto [low, high] = std::minmax({run.first, run.at(run.count - 1)});
    const int64_t step = std::max<int64_t>(std::abs(int64_t{run.stride}), 1);
    for (auto id = some.lower_bound(ProcessId(low)); id != some.end() && id->value <= high; ++id) {
      if ((id->value - low) % step == 0) named.push_back(*id);
    }
  }
  return named;
}

void append(std::vector<Enlisted>& enlisted, ProcessId spare, ProcessId predecessor) {
  if (!enlisted.empty()) {
    Enlisted& last = enlisted.back();
    const uint32_t step = last.followers + 1;
    if (spare.value == last.spare.value + step &&
        predecessor.value == last.predecessor.value + step) {
      last.followers = step;
      return;
    }
  }
  enlisted.push_back({spare, predecessor});
}

std::optional<End> conclusion_in(const Change& change) {
  if (change.status && (change.status->provisional || change.status->conclusion))
    return change.status->conclusion;
  return change.end;
}

}  // namespace pset
