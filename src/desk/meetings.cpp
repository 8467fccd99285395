#include "desk/meetings.hpp"

#include "base/hash.hpp"
#include "directory/offer.hpp"

namespace pset {

void DeskMeetings::arrive(Time now, const Arrival& arrival, const std::set<ProcessId>& locals) {
  if (length(arrival.processes) > locals.size()) return;
  if (is_truancy(arrival) || is_vigil(arrival)) return pass_on(now, arrival, locals);
  if (!is_offer(arrival) && !is_open(arrival)) return;
  for (const uint32_t id : expand(arrival.processes)) {
    const ProcessId process(id);
    if (!locals.contains(process)) continue;
    if (!is_offer(arrival)) {
      gatherings_.add(now, arrival, process);
    } else if (offers_.try_emplace(process, arrival.set.name).second) {
      unsent_offers_.insert(process);
      offered_.insert(arrival.set.name);
    }
  }
}

void DeskMeetings::pass_on(Time now, Arrival word, const std::set<ProcessId>& locals) {
  for_each_number(std::exchange(word.processes, {}), [&](uint32_t id) {
    if (locals.contains(ProcessId(id)) && !node_.directory().processes().is_spare(ProcessId(id)))
      append(word.processes, id);
  });
  if (!word.processes.empty() && node_.in_touch(now)) node_.arrive(now, std::move(word));
}

void DeskMeetings::renew(Time now, const SetName& set) {
  if (is_current(set) && renewals_.insert(set).second) send_renewal(now, set);
}

void DeskMeetings::prune() {
  gatherings_.prune(node_.directory().view(), node_.applied());
  std::erase_if(renewals_, [&](const SetName& set) { return !is_current(set); });
}

std::vector<StuckMeeting> DeskMeetings::stuck() {
  const auto is_awaited = [&](const StuckMeeting& one) {
    if (gatherings_.has(one.set, one.meeting)) return true;
    return offered_.contains(one.set.name) && one.meeting == 1 && is_open({one.set, 1});
  };
  std::erase_if(stuck_, [&](const auto& kept) { return !is_awaited(kept.second); });
  for (const StuckMeeting& one : node_.stuck_meetings()) {
    if (is_awaited(one)) stuck_[one.set.name] = one;
  }
  std::vector<StuckMeeting> all;
  all.reserve(stuck_.size());
  for (const auto& [name, one] : stuck_) all.push_back(one);
  return all;
}

void DeskMeetings::flush(Time now, const std::set<ProcessId>& locals) {
  if (std::exchange(spell_, node_.spell()) != node_.spell()) {
    gatherings_.repeat(now);
    for (const SetName& set : renewals_) send_renewal(now, set);
    for (const auto& [process, name] : offers_) unsent_offers_.insert(process);
  }
  if (!unsent_offers_.empty()) send_offers(now, locals);
  if (now >= next_excuse_ && !node_.stuck_meetings().empty()) excuse(now, locals);
  if (gatherings_.empty()) return;
  for (Arrival& arrival :
       gatherings_.take_ready(now, node_.directory().view(), node_.alarm(), locals)) {
    node_.arrive(now, std::move(arrival));
  }
}

Time DeskMeetings::deadline() const {
  const bool waiting = !gatherings_.empty() || !renewals_.empty() || !offers_.empty();
  return waiting && spell_ != node_.spell() ? Time() : gatherings_.deadline();
}

void DeskMeetings::send_offers(Time now, const std::set<ProcessId>& locals) {
  std::erase_if(offers_, [&](const auto& offer) { return !locals.contains(offer.first); });
  std::map<std::string, Runs> by_name;
  for (const ProcessId process : std::exchange(unsent_offers_, {})) {
    if (locals.contains(process)) append(by_name[offers_.at(process)], process.value);
  }
  for (auto& [name, processes] : by_name) node_.arrive(now, make_offer(name, std::move(processes)));
}

void DeskMeetings::excuse(Time now, const std::set<ProcessId>& locals) {
  next_excuse_ = now + node_.settings().beat_interval() / 2;
  const View& view = node_.directory().view();
  const auto is_ahead = [&](const StuckMeeting& one) {
    const std::string& name = one.set.name;
    return std::pair(one.set.version, one.meeting) >
           std::pair(view.last_version(name), view.meetings(name) + 1);
  };
  if (std::ranges::none_of(node_.stuck_meetings(), is_ahead)) return;
  Runs all;
  for (const ProcessId process : locals) append(all, process.value);
  if (!all.empty() && node_.in_touch(now)) node_.arrive(now, make_excuse(std::move(all)));
}

void DeskMeetings::send_renewal(Time now, const SetName& set) {
  const RequestId id(hash_bytes(set.name, set.version.value));
  node_.submit(now, {.id = id, .base = node_.applied(), .action = Renew{set}});
}

// It needs no alarm at hand, which the process may have had from this daemon's predecessor.
bool DeskMeetings::is_open(const Arrival& arrival) const {
  const View& view = node_.directory().view();
  const SetPointer current = view.find(arrival.set.name);
  if (!current) return false;
  if (arrival.foretold == node_.applied().next()) {
    return arrival.set.version == current->id.version.next() && arrival.meeting == 1;
  }
  return current->id == arrival.set && arrival.meeting == view.meetings(arrival.set.name) + 1 &&
         (arrival.foretold == Index() || arrival.foretold == current->index);
}

bool DeskMeetings::is_current(const SetName& set) const {
  const SetPointer current = node_.directory().view().find(set.name);
  return current && current->id.version == set.version;
}

}  // namespace pset
