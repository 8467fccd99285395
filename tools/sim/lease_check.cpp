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

std::pair<Machine, Time> last_of(const std::map<Machine, Time>& times) {
  if (times.empty()) return {};
  return *std::ranges::max_element(times, {}, [](const auto& item) { return item.second; });
}

}  // namespace

void LeaseCheck::committed(const Applied& applied, const Ledger& ledger, const SetModel& sets) {
  std::set<Machine> ousted;
  std::set<std::string> met;
  for (const Change& change : applied.batch.changes) {
    // Launchers end a world only when its ranks are gone, or are to have no successors.
    for (const EndWorld& ended : change.worlds_ended) {
      if (ended.world.version != Version()) met_.erase(ended.world.name);
    }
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
      for (auto& [entry, ousting] : oustings_) {
        if (entry <= surrendered->after || entry > surrendered->through) continue;
        ousting.held_until.erase(machine);
        ousting.latest = last_of(ousting.held_until).second;
      }
    }
  }
  met_.merge(met);
  if (ousted.empty()) return;
  Ousting& ousting = oustings_[applied.index];
  for (const Machine machine : ousted) ousting.held_until[machine] = held_until_[machine];
  ousting.latest = last_of(ousting.held_until).second;
}

void LeaseCheck::begin_skew(Machine machine) { skewed_.insert(machine); }

void LeaseCheck::end_skew(Machine machine, Time forgotten_at) {
  if (skewed_.erase(machine) == 0) return;
  excused_until_ = forgotten_at;
  held_until_.erase(machine);
  last_shown_.erase(machine);
}

void LeaseCheck::shown(Time now, Machine machine, const Clock& clock, const Lease& lease) {
  if (!skewed_.empty() || now < excused_until_) oustings_.clear();
  if (std::exchange(last_shown_[machine], lease) == lease) return;
  const Time until = lease.until > clock.read(now) ? clock.when(lease.until) : Time();
  const Time clear_at = std::max(now, clock.when(lease.clear_at));
  held_until_[machine] = std::max(held_until_[machine], until);
  for (auto& [entry, ousting] : oustings_) {
    if (entry <= lease.index) {
      ousting.clear_at = std::min(ousting.clear_at, clear_at);
    } else if (const auto own = ousting.held_until.find(machine); own != ousting.held_until.end()) {
      own->second = std::max(own->second, until);
      ousting.latest = std::max(ousting.latest, until);
    }
    if (ousting.latest == Time() || ousting.clear_at == kNever) continue;
    if (!std::exchange(ousting.judged, true)) ++judged_;
    if (ousting.clear_at - ousting.latest >= kGap) continue;
    throw Violation(fmt::format(
        "two worlds: entry {} ousts n{}, and new ranks may start {} ms after its lease ends",
        entry.value, last_of(ousting.held_until).first, (ousting.clear_at - ousting.latest) / 1ms));
  }
}

}  // namespace pset::sim
