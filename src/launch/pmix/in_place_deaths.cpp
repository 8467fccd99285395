#include "launch/pmix/in_place_deaths.hpp"

#include "client/handles.hpp"
#include "launch/membership/async_calls.hpp"

namespace pset::launch {

Deaths::Deaths(const World& block, pset_process& observer) : block_(block), observer_(observer) {
  std::ignore = observer.link->take_changes();
}

void Deaths::note_members(const pset_view& view) {
  if (const SetHandle set = set_in(view, block_.set.name)) {
    for (const uint32_t member : members_of(*set)) members_.insert(ProcessId(member));
  }
}

std::vector<uint32_t> Deaths::take() {
  std::vector<uint32_t> dead;
  const auto note_departure = [&](uint32_t id) {
    if (!members_.contains(ProcessId(id))) return;
    const std::optional<uint32_t> rank = mpi_rank_of(observer_, id);
    if (rank && !block_.is_local(*rank)) dead.push_back(*rank);
  };
  for (const Change& change : observer_.link->take_changes()) {
    for (const SetChange& next : change.sets) {
      if (next.set.name != block_.set.name) continue;
      for (const Splice& splice : next.splices) {
        for_each_number(splice.inserted, [&](Slot slot) { members_.insert(holder(slot)); });
      }
    }
    for (const Departed& gone : change.departed) for_each_number(gone.processes, note_departure);
  }
  return dead;
}

}  // namespace pset::launch
