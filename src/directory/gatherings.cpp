#include "directory/gatherings.hpp"

#include <algorithm>

namespace pset {

void Gatherings::add(Time now, const SetName& set, uint64_t meeting, ProcessId process,
                     int64_t value) {
  Gathering& gathering = open_[{set, meeting}];
  const auto place = std::ranges::lower_bound(gathering.arrived, process.value);
  if (place != gathering.arrived.end() && *place == process.value) return;
  gathering.arrived.insert(place, process.value);
  gathering.value = std::min(gathering.value, value);
  gathering.send_at = std::min(gathering.send_at, now + kLinger);
}

void Gatherings::prune(const View& view) {
  std::erase_if(open_, [&](const auto& item) {
    const auto& [set, meeting] = item.first;
    const SetPointer current = view.find(set.name);
    return !current || current->id.version != set.version || view.meetings(set.name) >= meeting;
  });
}

std::vector<Arrival> Gatherings::take_ready(Time now, const View& view,
                                            const std::set<ProcessId>& locals) {
  std::vector<Arrival> ready;
  for (auto& [key, gathering] : open_) {
    if (gathering.send_at == kNever) continue;
    const SetPointer set = view.find(key.first.name);
    if (set && now < gathering.send_at && !gathering.complete(set->members, locals)) continue;
    gathering.send_at = kNever;
    ready.push_back({key.first, key.second, to_runs(gathering.arrived), gathering.value});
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

bool Gatherings::Gathering::complete(const Members& members, const std::set<ProcessId>& locals) {
  for (auto local = locals.lower_bound(awaited); local != locals.end(); ++local) {
    if (std::ranges::binary_search(arrived, local->value)) continue;
    if (*local == awaited || members.rank_of(*local)) {
      awaited = *local;
      return false;
    }
  }
  return true;
}

}  // namespace pset
