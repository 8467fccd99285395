#include "planning/meetings.hpp"

#include <algorithm>
#include <iterator>
#include <span>
#include <utility>

#include "directory/offer.hpp"

namespace pset {
namespace {

constexpr std::chrono::milliseconds kStuckAfter{200};
// A beat tells of the oldest stuck meetings, and of so many others, which take turns.
constexpr size_t kOldestStuck = 4;
constexpr size_t kOtherStuck = 28;
constexpr size_t kMaxMissingRuns = 32;

}  // namespace

Meetings::Open::Open(SetPointer version, uint64_t number)
    : set(std::move(version)), meeting(number), missing(set->members.size()) {
  set->members.tree().for_each_slot([&](uint32_t /*rank*/, Slot slot) {
    if (!is_vacant(slot)) members.insert(holder(slot));
  });
}

StuckMeeting Meetings::Open::describe() const {
  StuckMeeting stuck{set->id, meeting, missing};
  const Slots slots = set->members.slots();
  for (uint32_t rank = 0; rank < slots.size(); ++rank) {
    if (arrived.contains(holder(slots[rank]))) continue;
    append(stuck.missing_ranks, rank);
    if (stuck.missing_ranks.size() > kMaxMissingRuns) {
      stuck.missing_ranks.pop_back();
      break;
    }
  }
  return stuck;
}

void Meetings::arrive(const Arrival& arrival, const View& view, Time now) {
  if (length(arrival.processes) > kMaxProcesses) return;
  if (is_truancy(arrival)) return note_truants(arrival.processes, now);
  if (!is_offer(arrival)) return count(arrival, view, now);
  IdSet& offers = offers_[arrival.set.name];
  for_each_number(arrival.processes, [&](uint32_t id) {
    if (id <= kMaxProcessId) offers.insert(ProcessId(id));
  });
  count_offers(arrival.set.name, arrival.processes, view, now);
}

void Meetings::note_truants(const Runs& processes, Time now) {
  for (auto& [name, open] : open_) {
    if (!open.overdue) continue;
    for_each_number(processes, [&, &open = open](uint32_t number) {
      const ProcessId process(number);
      if (!open.members.contains(process) || open.arrived.contains(process)) return;
      truants_.insert(process);
      deadline_ = open.due = clock(now);
    });
  }
}

void Meetings::close(std::map<std::string, Open>::iterator open, Time now) {
  if (limit_ != Duration() && open_.size() > 1) {
    open->second.set->members.tree().for_each_slot([&](uint32_t /*rank*/, Slot slot) {
      if (!is_vacant(slot) && open->second.arrived.contains(holder(slot)))
        let_go_at_[holder(slot)] = clock(now);
    });
  }
  open_.erase(open);
}

void Meetings::cancel(const std::string& name, Time now) {
  if (const auto open = open_.find(name); open != open_.end()) close(open, now);
  if (offers_.contains(name)) unredeemed_.insert(name);
}

void Meetings::redeem_offers(const View& view, Time now) {
  for (const std::string& name : std::exchange(unredeemed_, {})) {
    const SetPointer set = view.find(name);
    if (!set) continue;
    const IdSet& offers = offers_.at(name);
    Runs offered;
    set->members.tree().for_each_slot([&](uint32_t /*rank*/, Slot slot) {
      if (!is_vacant(slot) && offers.contains(holder(slot))) append(offered, slot);
    });
    count_offers(name, std::move(offered), view, now);
  }
}

void Meetings::count_offers(const std::string& name, Runs processes, const View& view, Time now) {
  count({{name, view.last_version(name)}, 1, std::move(processes)}, view, now);
}

void Meetings::count(const Arrival& arrival, const View& view, Time now) {
  const std::string& name = arrival.set.name;
  const SetPointer set = view.find(name);
  if (!set || set->id != arrival.set || arrival.meeting != view.meetings(name) + 1) return;
  if (arrival.foretold != Index() && arrival.foretold != set->index) return;

  Open& open = open_.try_emplace(name, set, arrival.meeting).first->second;
  const uint32_t missing_before = open.missing;
  bool any_member = false;
  for_each_number(arrival.processes, [&](uint32_t number) {
    if (!open.members.contains(ProcessId(number))) return;
    any_member = true;
    if (open.arrived.insert(ProcessId(number))) --open.missing;
  });
  if (!any_member) return;
  take_least(open, arrival);
  if (open.opened == kNever) start_clock(open, now);
  open.opened = std::min(open.opened, now);
  if (open.missing == 0 && missing_before > 0) complete_.push_back(name);
}

std::vector<Met> Meetings::take_complete(Time now) {
  std::vector<Met> completed;
  for (const std::string& name : std::exchange(complete_, {})) {
    const auto place = open_.find(name);
    if (place == open_.end() || place->second.missing > 0 || place->second.arrived.empty())
      continue;
    completed.push_back({place->second.set->id, place->second.meeting, place->second.value});
    close(place, now);
  }
  return completed;
}

void Meetings::start_clock(Open& open, Time now) {
  if (limit_ == Duration() || open.set->members.vacancies() > 0) return;
  open.due = clock(now) + limit_;
  open.overdue = false;
  deadline_ = std::min(deadline_, open.due);
}

void Meetings::extend(Time now) {
  truants_ = {};
  deadline_ = kNever;
  for (auto& [name, open] : open_) {
    if (open.due != kNever) start_clock(open, now);
  }
}

void Meetings::resume(Time now) {
  paused_for_ += now - std::min(now, std::exchange(paused_at_, kNever));
}

Meetings::Overdue Meetings::take_overdue(Time now, const Excuse& is_held_up) {
  Overdue overdue;
  now = clock(now);
  if (now < deadline_) return overdue;
  deadline_ = kNever;
  std::optional<IdSet> waiting;
  for (auto& [name, open] : open_) {
    if (open.due <= now) {
      if (!waiting) waiting = all_arrived();
      const std::vector<ProcessId> absent = find_absent(open, *waiting, now);
      if (open.meeting > 1 && 2 * absent.size() >= open.set->members.size()) {
        overdue.unheard.push_back(open.set->id);
      } else {
        std::ranges::remove_copy_if(absent, std::back_inserter(overdue.absent), is_held_up);
      }
    }
    deadline_ = std::min(deadline_, open.due);
  }
  truants_ = {};
  return overdue;
}

IdSet Meetings::all_arrived() const {
  IdSet all;
  for (const auto& [name, open] : open_) all.merge(open.arrived);
  return all;
}

// Also sets the time at which to look again.
std::vector<ProcessId> Meetings::find_absent(Open& open, const IdSet& waiting, Time now) {
  open.due = now + limit_;
  open.overdue = true;
  std::vector<ProcessId> absent;
  open.set->members.tree().for_each_slot([&](uint32_t /*rank*/, Slot slot) {
    const ProcessId member = holder(slot);
    if (open.arrived.contains(member)) return;
    if (!truants_.contains(member)) {
      if (waiting.contains(member)) return;
      const Time let_go_at = let_go_at_.get(member);
      if (let_go_at != Time() && now < let_go_at + limit_) {
        open.due = std::min(open.due, let_go_at + limit_);
        return;
      }
    }
    absent.push_back(member);
  });
  return absent;
}

std::vector<StuckMeeting> Meetings::stuck(Time now) {
  std::vector<const Open*> old;
  for (const auto& [name, open] : open_) {
    if (open.missing > 0 && open.opened < now - kStuckAfter) old.push_back(&open);
  }
  std::ranges::stable_sort(old, {}, &Open::opened);
  if (old.size() > kOldestStuck + kOtherStuck) {
    const std::span others = std::span(old).subspan(kOldestStuck);
    stuck_turn_ = (stuck_turn_ + kOtherStuck) % others.size();
    std::rotate(others.begin(), others.subspan(stuck_turn_).begin(), others.end());
    old.resize(kOldestStuck + kOtherStuck);
  }
  std::vector<StuckMeeting> told(old.size());
  std::ranges::transform(old, told.begin(), &Open::describe);
  return told;
}

}  // namespace pset
