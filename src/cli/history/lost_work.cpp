#include "cli/history/lost_work.hpp"

#include <algorithm>

#include "cli/history/recoveries.hpp"

namespace pset::cli {

void WorkLedger::advance(Duration time, const Change& change, const View& view) {
  if (change.kept) sets_[change.kept->set.name] = {change.kept->value, time};
  for (const Met& met : change.met) {
    if (met.meeting != 1) continue;
    for (const std::string& name : sets_within(met.set.name, view)) {
      meeting_.insert(name);
      if (const auto set = sets_.find(name); set != sets_.end()) set->second.working_since = time;
    }
  }
}

std::optional<LostWork> WorkLedger::interrupt(Duration time, const std::string& set) {
  const auto found = sets_.find(set);
  if (found == sets_.end()) return std::nullopt;
  if (!found->second.working_since && !meeting_.contains(set)) return std::nullopt;
  const Duration since = std::exchange(found->second.working_since, std::nullopt).value_or(time);
  // The two times may be of different coordinators' clocks.
  return LostWork{found->second.checkpoint, std::max(time - since, Duration())};
}

}  // namespace pset::cli
