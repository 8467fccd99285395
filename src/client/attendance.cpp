#include "client/attendance.hpp"

#include <algorithm>

namespace pset {
namespace {

bool is_met_before(const Visit& visit, Epoch epoch) {
  return visit.view && visit.view->epoch() < epoch;
}

bool is_superseded(const Visit& visit, const Replica& replica) {
  return !visit.view && visit.foretold == Index() &&
         !replica.find(visit.set.name, visit.set.version);
}

}  // namespace

bool Attendance::begin_call(const std::string& name) {
  if (is_called(name)) return false;
  called_.push_back(name);
  return true;
}

void Attendance::end_call(const std::string& name) {
  std::erase(called_, name);
  forfeit();
}

bool Attendance::is_called(const std::string& name) const {
  return std::ranges::find(called_, name) != called_.end();
}

void Attendance::absorb(const Change& change, const Replica& replica) {
  for (Visit& visit : visits_) {
    for (const Met& met : change.met) {
      if (met.set != visit.set || met.meeting != visit.meeting) continue;
      visit.value = met.value;
      visit.view = replica.current();
      visit.past = {replica.view().all_meetings(met.set.name),
                    met.committed.value_or(PSET_NO_VALUE), met.root_port};
    }
  }
  std::erase_if(visits_, [&](const Visit& visit) { return is_superseded(visit, replica); });
}

// An alarm is void only if its entry is a term's first, and that makes no version.
void Attendance::settle_alarm(const Replica& replica) {
  for (Visit& visit : visits_) visit.foretold = Index();
  std::erase_if(visits_, [&](const Visit& visit) { return is_superseded(visit, replica); });
}

void Attendance::drop(const std::string& name) {
  std::erase_if(visits_, [&](const Visit& visit) { return visit.set.name == name; });
}

void Attendance::take_back(Visit met, Epoch given) {
  if (find(met.set.name)) return;
  if (is_met_before(met, given)) {
    missed_.insert(met.set);
  } else {
    arrive(std::move(met));
  }
}

void Attendance::drop_before(Epoch epoch) {
  std::erase_if(visits_, [&](const Visit& visit) { return is_met_before(visit, epoch); });
}

void Attendance::rejoin() {
  std::erase_if(visits_, [](const Visit& visit) { return !visit.view; });
  for (Visit& visit : visits_) visit.former = true;
  forfeit();
}

void Attendance::forfeit() {
  std::erase_if(visits_, [&](const Visit& visit) {
    if (!visit.former || is_called(visit.set.name)) return false;
    forfeited_.insert(visit.set);
    return true;
  });
}

void Attendance::lose_sight() {
  for (Visit& visit : visits_) visit.in_doubt = !visit.view;
}

void Attendance::tell_doubt(const std::string& name) {
  for (Visit& visit : visits_) visit.doubt_told |= visit.set.name == name;
}

void Attendance::redeem_offer(ProcessId self, const Replica& replica) {
  const SetPointer set = offered_.empty() ? nullptr : replica.view().find(offered_);
  if (!set || replica.view().meetings(offered_) != 0 || !set->members.rank_of(self)) return;
  drop(offered_);
  arrive({set->id, 1});
}

Version Attendance::left_alone(const std::string& name, ProcessId self, const View& view) const {
  const Visit* visit = find(name);
  const SetPointer met = visit && visit->view ? visit->view->find(name) : nullptr;
  for (const SetPointer& set : {view.find(name), met}) {
    if (set && (set->epoch <= lost_at_ || has_missed(set->id)) && set->members.rank_of(self))
      return set->id.version;
  }
  return {};
}

bool Attendance::has_unattended_arrival() const {
  return called_.empty() &&
         std::ranges::any_of(visits_, [](const Visit& visit) { return !visit.view; });
}

const Visit* Attendance::find(const std::string& name) const {
  const auto found =
      std::ranges::find_if(visits_, [&](const Visit& visit) { return visit.set.name == name; });
  return found == visits_.end() ? nullptr : &*found;
}

const Visit* Attendance::met_before(Epoch epoch) const {
  const Visit* found = nullptr;
  for (const Visit& visit : visits_) {
    if (is_met_before(visit, epoch) && (!found || is_called(visit.set.name))) found = &visit;
  }
  return found;
}

}  // namespace pset
