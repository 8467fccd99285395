#include "desk/meetings.hpp"

#include "base/hash.hpp"

namespace pset {

void DeskMeetings::arrive(Time now, const Arrival& arrival, const std::set<ProcessId>& locals) {
  const uint64_t completed = node_.directory().view().meetings(arrival.set.name);
  if (!is_current(arrival.set) || arrival.meeting != completed + 1) return;
  if (length(arrival.processes) > locals.size()) return;
  for (const uint32_t id : expand(arrival.processes)) {
    if (!locals.contains(ProcessId(id))) continue;
    gatherings_.add(now, arrival.set, arrival.meeting, ProcessId(id), arrival.value);
  }
}

void DeskMeetings::renew(Time now, const SetName& set) {
  if (is_current(set) && renewals_.insert(set).second) send_renewal(now, set);
}

void DeskMeetings::prune() {
  gatherings_.prune(node_.directory().view());
  std::erase_if(renewals_, [&](const SetName& set) { return !is_current(set); });
}

void DeskMeetings::flush(Time now, const std::set<ProcessId>& locals) {
  if (std::exchange(spell_, node_.spell()) != node_.spell()) {
    gatherings_.repeat(now);
    for (const SetName& set : renewals_) send_renewal(now, set);
  }
  if (gatherings_.empty()) return;
  for (Arrival& arrival : gatherings_.take_ready(now, node_.directory().view(), locals)) {
    node_.arrive(now, std::move(arrival));
  }
}

Time DeskMeetings::deadline() const {
  const bool waiting = !gatherings_.empty() || !renewals_.empty();
  return waiting && spell_ != node_.spell() ? Time() : gatherings_.deadline();
}

void DeskMeetings::send_renewal(Time now, const SetName& set) {
  const RequestId id(hash_bytes(set.name, set.version.value));
  node_.submit(now, {.id = id, .base = node_.applied(), .action = Renew{set}});
}

bool DeskMeetings::is_current(const SetName& set) const {
  const SetPointer current = node_.directory().view().find(set.name);
  return current && current->id.version == set.version;
}

}  // namespace pset
