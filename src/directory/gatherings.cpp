#include "directory/gatherings.hpp"

#include <algorithm>

namespace pset {

void Gatherings::add(Time now, const Arrival& arrival, ProcessId process) {
  Gathering& gathering = open_[{arrival.set, arrival.meeting}];
  const auto place = std::ranges::lower_bound(gathering.arrived, process.value);
  if (place != gathering.arrived.end() && *place == process.value) return;
  gathering.arrived.insert(place, process.value);
  take_least(gathering, arrival);
  gathering.foretold = arrival.foretold;
  gathering.informed |= arrival.informed;
  gathering.send_at = std::min(gathering.send_at, now + kLinger);
}

void Gatherings::prune(const View& view, Index applied) {
  std::erase_if(open_, [&](const auto& item) {
    const auto& [set, meeting] = item.first;
    const Index foretold = item.second.foretold;
    if (foretold > applied) return false;
    const SetPointer current = view.find(set.name);
    if (current && foretold != Index() && foretold != current->index) return true;
    return !current || current->id.version != set.version || view.meetings(set.name) >= meeting;
  });
}

std::vector<Arrival> Gatherings::take_ready(Time now, const View& view, const Alarm* alarm,
                                            const std::set<ProcessId>& locals) {
  std::vector<Arrival> ready;
  for (auto& [key, gathering] : open_) {
    if (gathering.send_at == kNever) continue;
    const std::optional<Guests> guests = Guests::of(key.first, view, alarm);
    if (guests && now < gathering.send_at && !gathering.complete(*guests, locals)) continue;
    gathering.send_at = kNever;
    ready.push_back({key.first, key.second, to_runs(gathering.arrived), gathering.value,
                     gathering.foretold, gathering.informed, gathering.order});
  }
  return ready;
}

void Gatherings::repeat(Time now) {
  for (auto& [key, gathering] : open_) gathering.send_at = now;
}

Time Gatherings::deadline() const {
  Time earliest = kNever;
  for (const auto& [key, gathering] : open_) earliest = std::min(earliest, gathering.send_at);
  return earliest;
}

bool Gatherings::Gathering::complete(const Guests& guests, const std::set<ProcessId>& locals) {
  for (auto local = locals.lower_bound(awaited); local != locals.end(); ++local) {
    if (std::ranges::binary_search(arrived, local->value)) continue;
    if (*local == awaited || guests.has(*local)) {
      awaited = *local;
      return false;
    }
  }
  return true;
}

}  // namespace pset
