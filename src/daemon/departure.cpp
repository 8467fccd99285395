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
  Bitmap tasks;
  (directory.job_status().awaited() & node.roster().voters()).for_each([&](NodeId seat) {
    if (launched == 0 || std::ranges::none_of(processes.live_on(seat), is_launched))
      tasks.set(seat);
  });
  return {.index = node.applied(),
          .here = self && std::ranges::any_of(processes.live_on(*self), has_rank),
          .anywhere = launched > std::ranges::count_if(processes.spares(), is_launched),
          .tasks = std::move(tasks)};
}

// A node that was silent before the signal is not waited for. One that falls silent may come back.
void Departure::find_tasks(Time now, const Node& node, Duties duties) {
  Bitmap answering = ranks_.tasks - node.status(now).late;
  // A launcher whose slots have gone has yet to report too, but needs no daemon.
  if (const auto self = node.self(); self && duties.has_launcher) answering.clear(*self);
  if (!answering.empty()) tasks_until_ = now + Parting::kLongest;
  tasks_ = now < tasks_until_ ? tasks_ & ranks_.tasks : Bitmap();
  tasks_.merge(answering);
}

bool Departure::is_needed(Time now, const Node& node, Duties duties) {
  if (duties.owes_result && now < relays_until_) return true;
  // The job's status needs a majority.
  if (node.directory().job_status().is_pending() && now < hopes_until_) return true;
  // A last flush goes through the log. Once its launcher has gone, the relays' time ends this.
  if (now < relays_until_ && now < hopes_until_ && !node.directory().concluded() &&
      node.directory().owes_flush()) {
    return true;
  }
  // No world can follow the job's end, so from then on ranks need no majority.
  if (node.directory().ended()) return duties.has_launcher;
  if (ranks_.index != node.applied()) ranks_ = find_ranks(node);
  if (ranks_.here && duties.has_launcher) return true;
  if (node.may_stop()) released_until_ = now + node.settings().election_timeout;
  find_tasks(now, node, duties);
  const std::optional<NodeId> self = node.self();
  const bool here = ranks_.here || (self && tasks_.test(*self));
  const bool anywhere = ranks_.anywhere || !tasks_.empty();
  return now < hopes_until_ && (here || (anywhere && now >= released_until_));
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
