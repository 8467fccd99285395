#include "cli/lost_work.hpp"

#include <algorithm>

namespace pset::cli {

void WorkLedger::advance(Duration time, const Change& change) {
  if (change.kept) sets_[change.kept->set.name] = {change.kept->value, time};
  for (const Met& met : change.met) {
    const auto set = sets_.find(met.set.name);
    if (set != sets_.end() && met.meeting == 1) set->second.working_since = time;
  }
}

std::optional<LostWork> WorkLedger::interrupt(Duration time, const std::string& set) {
  const auto found = sets_.find(set);
  if (found == sets_.end()) return std::nullopt;
  const Duration since = std::exchange(found->second.working_since, std::nullopt).value_or(time);
  // The two times may be of different coordinators' clocks.
  return LostWork{found->second.checkpoint, std::max(time - since, Duration())};
}

}  // namespace pset::cli
