#include "overlay/join_runs.hpp"

#include <algorithm>

#include "directory/run_math.hpp"

namespace pset {

void join_runs(Runs& runs) {
  if (runs.size() < 3) return;
  const Run newest = runs.back();
  runs.pop_back();
  std::ranges::stable_sort(runs, {}, &Run::first);  // a merge sort: each child's are sorted already
  auto last = runs.begin();
  for (const Run run : std::span(runs).subspan(1)) {
    if (last->count + run.count > kMaxProcesses || !lengthen(*last, run)) *++last = run;
  }
  runs.erase(last + 1, runs.end());
  runs.push_back(newest);
}

}  // namespace pset
