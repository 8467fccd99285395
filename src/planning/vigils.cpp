#include "planning/vigils.hpp"

#include <utility>

#include "directory/offer.hpp"

namespace pset {
namespace {

constexpr Duration kTurn = 3 * kVigilInterval;

}  // namespace

void Vigils::note(const Arrival& vigil, const View& view, Time now) {
  if (length(vigil.processes) > kMaxProcesses) return;
  if (view.last_version(vigil.set.name) != vigil.set.version) return;
  forget_old(view, now);
  for (const Run& run : vigil.processes) newer_.insert_run(run);
}

IdSet Vigils::waiting(const View& view, Time now) {
  forget_old(view, now);
  IdSet all = newer_;
  all.merge(older_);
  return all;
}

// A new epoch ends every wait.
void Vigils::forget_old(const View& view, Time now) {
  const bool all =
      std::exchange(epoch_, view.epoch()) != view.epoch() || now >= turned_at_ + 2 * kTurn;
  if (!all && now < turned_at_ + kTurn) return;
  older_ = all ? IdSet() : newer_;
  newer_ = {};
  turned_at_ = now;
}

bool are_all_workers(const IdSet& processes, const Directory& directory) {
  const ProcessTable& table = directory.processes();
  uint32_t workers = 0;
  processes.for_each_apart(
      {}, [&](ProcessId id) { workers += table.is_live(id) && !table.is_spare(id); });
  return workers == table.live_count() - table.spare_count();
}

}  // namespace pset
