#include "report/repairs.hpp"

#include <algorithm>

namespace pset::drill {

Repairs::Repairs(const Evidence& evidence) : evidence_(evidence) {
  for (const Removal& removal : evidence.removals) {
    if (const Life* life = evidence.life(removal.id)) removals_.emplace(life->slot, &removal);
  }
  for (const LoggedRepair& repair : evidence.history.repairs) {
    const LoggedRepair*& known = logged_[repair.epoch];
    if (known == nullptr || known->stages.size() < repair.stages.size()) known = &repair;
  }
}

std::optional<Repairs::End> Repairs::end_of(const Strike& strike) const {
  const bool of_nodes = strike.action == Action::kKillNode || strike.action == Action::kPowerOff;
  if (!of_nodes && strike.action != Action::kKillProcess) return std::nullopt;
  const uint32_t each = of_nodes ? evidence_.job.cluster.processes_per_node : 1;
  uint64_t epoch = 0;
  for (const uint32_t victim : strike.victims) {
    for (uint32_t slot = victim * each; slot < (victim + 1) * each; ++slot) {
      epoch = std::max(epoch, removing_epoch(slot, strike.began));
    }
  }
  const Nanos seen = epoch == 0 ? kForever : evidence_.first_seen(epoch);
  if (seen == kForever) return std::nullopt;
  End end{seen, seen};
  for (const uint32_t set : evidence_.job.groups) {
    const End met = rebuilt(set, epoch);
    if (met.last > end.last) end = met;
  }
  if (const auto logged = logged_.find(epoch); logged != logged_.end()) end.logged = logged->second;
  return end;
}

uint64_t Repairs::removing_epoch(uint32_t slot, Nanos death) const {
  uint64_t epoch = 0;
  for (auto [next, end] = removals_.equal_range(slot); next != end; ++next) {
    const Removal& removal = *next->second;
    if (evidence_.life(removal.id)->asked < death && evidence_.first_seen(removal.epoch) >= death) {
      epoch = std::max(epoch, removal.epoch);
    }
  }
  return epoch;
}

Repairs::End Repairs::rebuilt(uint32_t set, uint64_t epoch) const {
  const uint64_t version = evidence_.version_at(set, epoch);
  const KnownVersion* known = evidence_.find(set, version);
  const auto meeting = evidence_.meetings.lower_bound({set, version, 0});
  if (known == nullptr || known->epoch != epoch || !known->is_whole()) return {};
  if (meeting == evidence_.meetings.end() || meeting->first.set != set) return {};
  const Nanos held = meeting->second.front()->end;
  Nanos last = held;
  for (const Call* call : meeting->second) {
    if (!was_long_out(call->slot, held, call->end)) last = call->end;
  }
  return {held, last};
}

// A program waits for a member that stalls, so a stall counts. A longer outage is a fault of its
// own.
bool Repairs::was_long_out(uint32_t slot, Nanos from, Nanos until) const {
  const Timeline& timeline = evidence_.timeline;
  for (const Periods* periods : {&timeline.slot(slot).frozen, &timeline.node_of(slot).away}) {
    for (auto period = periods->last_by(until); period && period->until >= from;
         period = periods->last_by(period->from - Nanos(1))) {
      if (period->until - period->from >= evidence_.job.cluster.node_timeout) return true;
    }
  }
  return timeline.slot(slot).dead.touches(from, until);
}

}  // namespace pset::drill
