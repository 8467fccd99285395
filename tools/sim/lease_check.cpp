#include "sim/lease_check.hpp"

#include "sim/violation.hpp"

namespace pset::sim {
namespace {

std::map<uint32_t, Machine> members_of(const std::string& name, const Ledger& ledger,
                                       const SetModel& sets) {
  std::map<uint32_t, Machine> members;
  const SetModel::SetVersion* set = sets.current(name);
  for (const uint32_t id : set ? set->members : SetModel::List()) {
    const auto process = sets.processes().find(ProcessId(id));
    if (process == sets.processes().end()) continue;
    members[id] = machine_at(ledger.roster().host(process->second).address);
  }
  return members;
}

}  // namespace

void LeaseCheck::committed(const Applied& applied, const Ledger& ledger, const SetModel& sets) {
  std::set<Machine> ousted;
  std::set<std::string> met;
  for (const Change& change : applied.batch.changes) {
    for (const SetChange& changed : change.sets) {
      const std::string& name = changed.set.name;
      auto& members = members_[name];
      for (const auto& [id, machine] : std::exchange(members, members_of(name, ledger, sets))) {
        if (met_.contains(name) && !members.contains(id)) ousted.insert(machine);
      }
    }
    for (const Met& meeting : change.met) met.insert(meeting.set.name);
    if (const auto& surrendered = change.surrendered) {
      const Machine machine = machine_at(ledger.roster().host(surrendered->node).address);
      std::erase_if(oustings_, [&](const Ousting& one) {
        return one.machine == machine && one.entry > surrendered->after &&
               one.entry <= surrendered->through;
      });
    }
  }
  met_.merge(met);
  for (const Machine machine : ousted)
    oustings_.push_back({applied.index, machine, held_until_[machine]});
}

void LeaseCheck::shown(Time now, Machine machine, const Clock& clock, const Lease& lease) {
  if (excused_ || std::exchange(last_shown_[machine], lease) == lease) return;
  const Time until = lease.until > clock.read(now) ? clock.when(lease.until) : Time();
  const Time clear_at = std::max(now, clock.when(lease.clear_at));
  held_until_[machine] = std::max(held_until_[machine], until);
  for (Ousting& ousting : oustings_) {
    if (ousting.entry <= lease.index) {
      ousting.clear_at = std::min(ousting.clear_at, clear_at);
    } else if (ousting.machine == machine) {
      ousting.held_until = std::max(ousting.held_until, until);
    }
    require(ousting.held_until == Time() || ousting.clear_at - ousting.held_until >= kGap,
            "two worlds: entry {} ousts n{}, and new ranks may start {} ms after its lease ends",
            ousting.entry.value, ousting.machine, (ousting.clear_at - ousting.held_until) / 1ms);
  }
}

}  // namespace pset::sim
