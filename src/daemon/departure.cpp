#include "daemon/departure.hpp"

#include <algorithm>

#include "directory/family.hpp"
#include "node/parting.hpp"

namespace pset {

Departure::Ranks Departure::find_ranks(const Node& node) {
  const Directory& directory = node.directory();
  const ProcessTable& processes = directory.processes();
  const uint32_t launched = directory.live_count_of(family_named(kLaunchersFamily)) +
                            directory.live_count_of(family_named(kBlocksFamily));
  const auto is_launched = [&](ProcessId id) { return pset::is_launched(directory.family_of(id)); };
  const auto has_rank = [&](ProcessId id) { return is_launched(id) && !processes.is_spare(id); };
  const std::optional<NodeId> self = node.self();
  return {.index = node.applied(),
          .here = self && std::ranges::any_of(processes.live_on(*self), has_rank),
          .anywhere = launched > std::ranges::count_if(processes.spares(), is_launched)};
}

bool Departure::is_needed(Time now, const Node& node, Duties duties) {
  if (duties.owes_result && now < relays_until_) return true;
  // The job's status needs a majority.
  if (node.directory().job_status().is_pending() && now < hopes_until_) return true;
  // No world can follow the job's end, so from then on ranks need no majority.
  if (node.directory().ended()) return duties.has_launcher;
  if (ranks_.index != node.applied()) ranks_ = find_ranks(node);
  if (ranks_.here && duties.has_launcher) return true;
  if (node.may_stop()) released_until_ = now + node.settings().election_timeout;
  return now < hopes_until_ && (ranks_.here || (ranks_.anywhere && now >= released_until_));
}

void Departure::step(Time now, const Node& node, Duties duties) {
  if (duties.has_launcher) relays_until_ = now + Parting::kLongest;
  if (node.in_touch(now)) hopes_until_ = now + Parting::kLongest;
  if ((asked_ || node.directory().ended()) && is_needed(now, node, duties)) {
    // Others have yet to hear, through this daemon, of whatever ends the need.
    stays_until_ = now + Parting::kShortest;
  } else if (now >= stays_until_) {
    stays_until_ = kNever;
  }
}

}  // namespace pset
