#include "planning/meetings.hpp"

#include <algorithm>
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
  if (!is_offer(arrival)) return count(arrival, view, now);
  IdSet& offers = offers_[arrival.set.name];
  for_each_number(arrival.processes, [&](uint32_t id) {
    if (id <= kMaxProcessId) offers.insert(ProcessId(id));
  });
  count_offers(arrival.set.name, arrival.processes, view, now);
}

void Meetings::cancel(const std::string& name) {
  open_.erase(name);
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
  open.value = std::min(open.value, arrival.value);
  if (open.opened == kNever) start_clock(open, now);
  open.opened = std::min(open.opened, now);
  if (open.missing == 0 && missing_before > 0) complete_.push_back(name);
}

std::vector<Met> Meetings::take_complete() {
  std::vector<Met> completed;
  for (const std::string& name : std::exchange(complete_, {})) {
    const auto place = open_.find(name);
    if (place == open_.end() || place->second.missing > 0 || place->second.arrived.empty())
      continue;
    completed.push_back({place->second.set->id, place->second.meeting, place->second.value});
    open_.erase(place);
  }
  return completed;
}

void Meetings::start_clock(Open& open, Time now) {
  if (limit_ == Duration() || open.set->members.vacancies() > 0) return;
  open.due = now + limit_;
  deadline_ = std::min(deadline_, open.due);
}

void Meetings::extend(Time now) {
  deadline_ = kNever;
  for (auto& [name, open] : open_) {
    if (open.due != kNever) start_clock(open, now);
  }
}

Meetings::Overdue Meetings::take_overdue(Time now) {
  Overdue overdue;
  if (now < deadline_) return overdue;
  deadline_ = kNever;
  std::vector<const Open*> late;
  for (auto& [name, open] : open_) {
    if (open.due <= now) {
      late.push_back(&open);
      start_clock(open, now);
    }
    deadline_ = std::min(deadline_, open.due);
  }
  if (late.empty()) return overdue;
  IdSet accounted;
  for (const auto& [name, open] : open_) accounted.merge(open.arrived);
  for (const Open* open : late) {
    const Members& members = open->set->members;
    std::vector<ProcessId> absent;
    members.tree().for_each_slot([&](uint32_t /*rank*/, Slot slot) {
      if (!accounted.contains(holder(slot))) absent.push_back(holder(slot));
    });
    if (open->meeting > 1 && 2 * absent.size() >= members.size()) {
      overdue.unheard.push_back(open->set->id);
    } else {
      overdue.absent.insert(overdue.absent.end(), absent.begin(), absent.end());
    }
  }
  return overdue;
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
    std::ranges::rotate(others, others.subspan(stuck_turn_).begin());
    old.resize(kOldestStuck + kOtherStuck);
  }
  std::vector<StuckMeeting> told(old.size());
  std::ranges::transform(old, told.begin(), &Open::describe);
  return told;
}

}  // namespace pset
