#include "node/next_entry.hpp"

#include <algorithm>
#include <bit>

#include "base/lists.hpp"
#include "directory/offer.hpp"
#include "planning/holes.hpp"

namespace pset {
namespace {

constexpr size_t kMaxAlarmBytes = 32 << 10;  // processes can't fetch one, so it must fit their ring

// The slowest of n prompt members comes later as log n grows, and an entry that goes without it
// wakes all the others once more. So each doubling of a set from kLargeSet on is given more time.
constexpr uint32_t kLargeSet = 256;
constexpr Duration kWaitPerDoubling = std::chrono::milliseconds(25);

Duration allowance_for(const Alarm& alarm, const View& view) {
  uint32_t largest = 0;
  for (const Alarm::Doomed& doomed : alarm.sets) {
    largest = std::max(largest, view.find(doomed.set.name)->members.size());
  }
  return kWaitPerDoubling * static_cast<int>(std::bit_width(largest / kLargeSet));
}

// A repair or a renewal, and nothing that a caller waits for. In such a change a set loses only
// those who depart and gains only spares, which is all that an Alarm can say.
bool is_bare_epoch(const Change& change) {
  return !change.sets.empty() && change.attached.empty() && change.met.empty() &&
         change.outcomes.empty();
}

}  // namespace

void NextEntry::note(const Arrival& arrival) {
  if (is_offer(arrival)) {
    offered_.insert(arrival.set.name);
    return;
  }
  if (directory_.view().last_version(arrival.set.name) == Version()) return;
  if (arrival.foretold == alarm_.entry && !empty()) arriving_.insert(arrival.set.name);
  Habit& habit = habits_[arrival.set.name];
  if (arrival.set.version < habit.version) return;
  if (arrival.set.version > habit.version) habit = {arrival.set.version};
  habit.meeting = std::max(habit.meeting, arrival.meeting);
  habit.informed |= arrival.informed && arrival.meeting == 1;
}

std::optional<Alarm> NextEntry::add(Time now, Time limit, Index index, Duration wall_time,
                                    Batch batch) {
  if (batch.changes.empty()) return std::nullopt;
  std::optional<Alarm> alarm = empty() || now < due_ ? foretell(index, batch) : std::nullopt;
  expects_meeting_ = alarm.has_value();
  const auto is_hurried = [&](const Alarm::Doomed& doomed) { return would_be_hurried(doomed.set); };
  if (alarm && std::ranges::any_of(alarm->sets, is_hurried)) alarm.reset();
  if (empty()) {
    due_ = alarm ? limit + allowance_for(*alarm, directory_.view()) : Time();
    time_ = wall_time;
    arriving_.clear();
  } else {
    // No set waits for another beyond its own limit, or for longer than its own members have taken.
    alarm = add_to_alarm(std::move(alarm));
    expects_meeting_ = alarm.has_value() || is_another_meeting_near(batch);
    if (!alarm) due_ = expects_meeting_ ? std::min(due_, now + (now - alarmed_at_)) : Time();
    for (Change& change : batch.changes) change.delay = std::max(wall_time - time_, Duration());
  }
  move_onto(batch_.changes, batch.changes);
  if (alarm) {
    alarm_ = *alarm;
    alarmed_at_ = now;
  }
  return alarm;
}

// foretell() has seen to it that the two alarms have no set in common. A launcher tells a renewal
// from a repair by whether anybody leaves, so only repairs share an alarm.
std::optional<Alarm> NextEntry::add_to_alarm(std::optional<Alarm> more) const {
  if (!more || more->leaving.empty() || alarm_.leaving.empty()) return std::nullopt;
  Alarm both = alarm_;
  move_onto(both.leaving, more->leaving);
  move_onto(both.sets, more->sets);
  return encode(both).size() <= kMaxAlarmBytes ? std::optional(std::move(both)) : std::nullopt;
}

// Whether the batch holds only meetings that the alarm has called, and some members have come to
// another of those. That one would need a round of its own if the entry went now.
bool NextEntry::is_another_meeting_near(const Batch& batch) {
  for (const Change& change : batch.changes) {
    if (change.met.empty() || !change.sets.empty() || !change.outcomes.empty()) return false;
    for (const Met& met : change.met) {
      if (arriving_.erase(met.set.name) == 0) return false;
    }
  }
  return !arriving_.empty();
}

// An alarm that is cut short is a wave for nothing. So there is none for members that ask for a
// version before they meet on it, or that are at a meeting already. Nor do those with a standing
// offer come early.
bool NextEntry::would_be_hurried(const SetName& set) const {
  if (offered_.contains(set.name)) return true;
  const auto found = habits_.find(set.name);
  if (found == habits_.end() || found->second.version != set.version) return false;
  return found->second.informed || found->second.meeting > directory_.view().meetings(set.name);
}

std::optional<Alarm> NextEntry::foretell(Index index, const Batch& batch) const {
  if (batch.changes.size() != 1 || !is_bare_epoch(batch.changes[0])) return std::nullopt;
  const Change& change = batch.changes[0];
  Alarm alarm{index};
  IdSet spares;
  for (const Enlisted& pairs : change.enlisted)
    spares.insert_run({pairs.spare.value, pairs.followers + 1});
  const HoleFinder finder(spares);
  bool meeting_follows = false;
  for (const SetChange& next : change.sets) {
    const SetPointer current = directory_.view().find(next.set.name);
    if (!current || next.set.version != current->id.version.next()) return std::nullopt;
    Alarm::Doomed& doomed = alarm.sets.emplace_back(Alarm::Doomed{current->id});
    bool vacant = false;
    Holes places;
    for (const Splice& splice : next.splices) finder.add(splice.inserted, splice.rank, places);
    for (const Hole& place : places) {
      vacant |= is_vacant(place.slot);
      if (!is_vacant(place.slot)) append(doomed.joining, place.slot);
    }
    meeting_follows |= !vacant && directory_.view().meetings(next.set.name) != 0;
  }
  if (!meeting_follows) return std::nullopt;
  for (const Departed& departed : change.departed) {
    alarm.leaving.insert(alarm.leaving.end(), departed.processes.begin(), departed.processes.end());
  }
  if (encode(alarm).size() > kMaxAlarmBytes) return std::nullopt;
  return alarm;
}

}  // namespace pset
