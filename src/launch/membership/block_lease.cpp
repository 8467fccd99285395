#include "launch/membership/block_lease.hpp"

#include <cstring>

#include "client/handles.hpp"

namespace pset::launch {

BlockLease::BlockLease(std::string set, InPlaceMachine& machine, SurrenderLedger& ledger)
    : set_(std::move(set)), machine_(machine), ledger_(ledger) {
  ledger_.note_seated(set_, Index());
}

void BlockLease::learn(const Change& change) {
  const std::optional<NodeId> node = machine_.node();
  if (node && change.ousted && change.ousted->nodes.test(*node)) is_ousting_new_ = true;
}

Lease BlockLease::follow(Time now, pset_process& observer, const LeaseReading& reading,
                         const RankBoard& board) {
  surrenders_.serve();
  const bool is_unseated = has_unseated(reading.view) || keeps_lost_place(reading.view, board);
  // After the job's end no successor begins, and that rank's neighbours have results to write.
  if (machine_.is_evicted() || (is_unseated && !reading.last)) {
    if (now >= until_) machine_.note_lease_over();
  } else {
    // A daemon that has moved has a new seat, for whose lease nobody would wait.
    if (reading.lease.seat == machine_.node() || reading.last)
      until_ = extend_lease(until_, reading);
    ledger_.note_seated(set_, reading.index);
    surrender(observer, reading.index);
  }
  // Changes may be ahead of this reading, but not of the next.
  owes_surrender_ = std::exchange(is_ousting_new_, false) || owes_surrender_;
  if (!since_ && machine_.node()) since_ = observer.link->read_lease().index;
  return {.until = machine_.is_ousted() ? Time() : until_,
          .has_unfenced = reading.lease.has_unfenced};
}

void BlockLease::finish(pset_process& observer) {
  ledger_.note_ranks_gone(set_);
  surrender(observer, observer.link->read_lease().index);
  surrenders_.finish();
}

bool BlockLease::has_unseated(const View& view) {
  const SetPointer set = view.find(set_);
  const std::set<ProcessId> before = std::exchange(seated_, {});
  bool has_any = false;
  for (const ProcessId process : machine_.processes()) {
    const bool has_seat = set && set->members.rank_of(process);
    if (has_seat || before.contains(process)) seated_.insert(process);
    has_any = has_any || (!has_seat && before.contains(process));
  }
  return has_any;
}

bool BlockLease::keeps_lost_place(const View& view, const RankBoard& board) const {
  for (size_t position = 0; const std::optional<ProcessId> member : machine_.members()) {
    for (const HeldPlace& place : board.ranks[position++].places) {
      const uint64_t epoch = place.epoch;
      if (!member || epoch == 0 || epoch > view.epoch().value) continue;
      const SetPointer set =
          view.find(std::string(place.set.data(), strnlen(place.set.data(), PSET_MAX_NAME)));
      if (set && !set->members.rank_of(*member)) return true;
    }
  }
  return false;
}

void BlockLease::surrender(pset_process& observer, Index through) {
  if (since_ && std::exchange(owes_surrender_, false))
    surrenders_.send(observer, {*since_, through});
}

}  // namespace pset::launch
