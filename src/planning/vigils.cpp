#include "planning/vigils.hpp"

#include <utility>

namespace pset {

void Vigils::note(const Arrival& vigil, const View& view, Time now) {
  follow(view);
  if (view.last_version(vigil.set.name) != vigil.set.version) return;
  waiting_.note(ids_in(vigil), now);
  // That is as long as `waiting_` may keep this word.
  if (vigil.value != PSET_NO_VALUE) may_wake_until_ = now + 2 * kTurn;
}

StuckMeeting Vigils::standstill(Time now) const {
  return {.meeting = now < may_wake_until_ ? 1U : 0U};
}

IdSet Vigils::waiting(const View& view, Time now) {
  follow(view);
  return waiting_.at(now);
}

// A new epoch ends every wait.
void Vigils::follow(const View& view) {
  if (std::exchange(epoch_, view.epoch()) != view.epoch()) waiting_.clear();
}

IdSet ids_in(const Arrival& arrival) {
  IdSet ids;
  if (length(arrival.processes) > kMaxProcesses) return ids;
  for (const Run& run : arrival.processes) ids.insert_run(run);
  return ids;
}

bool are_all_workers(const IdSet& processes, const Directory& directory) {
  const ProcessTable& table = directory.processes();
  uint32_t workers = 0;
  processes.for_each_apart(
      {}, [&](ProcessId id) { workers += table.is_live(id) && !table.is_spare(id); });
  return workers == table.live_count() - table.spare_count();
}

}  // namespace pset
