#include "planning/meetings.hpp"

#include <algorithm>
#include <iterator>
#include <span>
#include <utility>

#include "base/lists.hpp"
#include "directory/holders.hpp"
#include "directory/offer.hpp"
#include "planning/interleaved.hpp"

namespace pset {
namespace {

constexpr std::chrono::milliseconds kStuckAfter{200};
// A beat tells of the oldest stuck meetings, and of so many others, which take turns.
constexpr size_t kOldestStuck = 4;
constexpr size_t kOtherStuck = 28;
constexpr size_t kMaxMissingRuns = 32;
constexpr uint32_t kPieceRanks = 512;  // are looked at one by one, if only some of them are missing

Arrival offered_to(const std::string& name, const View& view, Runs processes = {}) {
  return {{name, view.last_version(name)}, 1, std::move(processes)};
}

// Appends the ranks whose holders have not arrived, of a run that begins at `rank`.
void append_missing(Runs& ranks, const Run& run, uint32_t rank, const IdSet& arrived) {
  bool some = false;
  bool all = true;
  for_each_word(run, [&](WordNumber word, uint64_t ids) {
    const uint64_t present = arrived.word(word) & ids;
    some |= present != 0;
    all &= present == ids;
  });
  if (!some) append_run(ranks, {rank, run.count});
  for (uint32_t position = 0; some && !all && position < run.count; ++position) {
    if (!arrived.contains(holder(run.at(position)))) append(ranks, rank + position);
  }
}

}  // namespace

Meetings::Open::Open(SetPointer version, uint64_t number)
    : set(std::move(version)),
      meeting(number),
      members(holders_of(set->members)),
      missing(set->members.size()) {}

inline bool Meetings::Open::admit(WordNumber word, uint64_t ids) {
  const uint64_t guests = ids & members.word(word);
  if (guests == 0) return false;
  uint64_t& present = arrived.word_at(word);
  const uint64_t fresh = guests & ~present;
  missing -=
      ~fresh == 0 ? kWordIds : std::popcount(fresh);  // popcount is a call on baseline x86-64
  present |= fresh;
  return true;
}

const StuckMeeting& Meetings::Open::describe() {
  if (described.missing_count == missing) return described;
  described = {set->id, meeting, missing};
  Runs& ranks = described.missing_ranks;
  set->members.tree().for_each_leaf([&](std::span<const Run> runs, uint32_t rank) {
    for (const Run& run : runs) {
      for (uint32_t from = 0; from < run.count; from += kPieceRanks) {
        if (ranks.size() > kMaxMissingRuns) return;
        const Run piece{run.at(from), std::min(kPieceRanks, run.count - from), run.stride};
        append_missing(ranks, piece, rank + from, arrived);
      }
      rank += run.count;
    }
  });
  ranks.resize(std::min(ranks.size(), kMaxMissingRuns));
  return described;
}

void Meetings::arrive(const Arrival& arrival, const View& view, Time now) {
  if (length(arrival.processes) > kMaxProcesses) return;
  if (is_truancy(arrival)) return note_truants(arrival.processes, now);
  if (!is_offer(arrival)) return count(arrival, view, now);
  IdSet& offers = offers_[arrival.set.name];
  for (const Run& run : arrival.processes) offers.insert_run(run);
  count(offered_to(arrival.set.name, view, arrival.processes), view, now);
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
    open->second.arrived.for_each_word_apart({}, [&](WordNumber word, uint64_t ids) {
      std::vector<Release>& releases = releases_[word];
      for (Release& earlier : releases) earlier.ids &= ~ids;
      std::erase_if(releases, [](const Release& earlier) { return earlier.ids == 0; });
      releases.push_back({ids, clock(now)});
    });
  }
  open_.erase(open);
}

Time Meetings::let_go_at(ProcessId process) const {
  for (const Release& release : releases_.get(word_of(process))) {
    if ((release.ids >> place_in_word(process) & 1) != 0) return release.at;
  }
  return {};
}

void Meetings::cancel(const std::string& name, Time now) {
  if (const auto open = open_.find(name); open != open_.end()) close(open, now);
  if (offers_.contains(name)) unredeemed_.insert(name);
}

void Meetings::redeem_offers(const View& view, Time now) {
  for (const std::string& name : std::exchange(unredeemed_, {})) {
    count(offered_to(name, view), view, now, offers_.at(name));
  }
}

void Meetings::count(const Arrival& arrival, const View& view, Time now, const IdSet& more) {
  const std::string& name = arrival.set.name;
  const SetPointer set = view.find(name);
  if (!set || set->id != arrival.set || arrival.meeting != view.meetings(name) + 1) return;
  if (arrival.foretold != Index() && arrival.foretold != set->index) return;

  Open& open = open_.try_emplace(name, set, arrival.meeting).first->second;
  const uint32_t missing_before = open.missing;
  bool any_member = false;
  const auto admit = [&](WordNumber word, uint64_t ids) { any_member |= open.admit(word, ids); };
  const Interleaved dealt = interleave(arrival.processes);
  for (uint32_t word = 0; word < dealt.words.size(); ++word) {
    if (dealt.words[word] != 0) admit(WordNumber(dealt.first.value + word), dealt.words[word]);
  }
  for (const Run& run : arrival.processes) {
    if (!dealt.covers(run)) for_each_word(run, admit);
  }
  more.for_each_word_apart({}, admit);
  if (!any_member) return;
  take_least(open, arrival);
  if (open.opened == kNever) start_clock(open, now);
  open.opened = std::min(open.opened, now);
  if (open.missing == 0 && missing_before > 0)
    (open.meeting == 1 ? complete_ : later_complete_).push_back(name);
}

bool Meetings::is_offered(const Open& open) const {
  const auto offers = offers_.find(open.set->id.name);
  if (open.meeting != 1 || offers == offers_.end()) return false;
  bool any = false;
  open.members.for_each_word_apart(
      {}, [&](WordNumber word, uint64_t ids) { any |= (offers->second.word(word) & ids) != 0; });
  return any;
}

std::vector<Met> Meetings::take_complete(Time now, bool later_too, const Barrier& must_wait) {
  if (later_too) {
    move_onto(complete_, later_complete_);
    later_complete_.clear();
  }
  std::vector<Met> completed;
  for (const std::string& name : std::exchange(complete_, {})) {
    const auto place = open_.find(name);
    if (place == open_.end() || place->second.missing > 0 || place->second.arrived.empty())
      continue;
    if (must_wait(name)) {
      barred_.insert(name);
      continue;
    }
    const Open& open = place->second;
    completed.push_back({open.set->id, open.meeting, open.value, {}, is_offered(open)});
    close(place, now);
  }
  return completed;
}

void Meetings::reconsider(const Barrier& must_wait) {
  for (auto name = barred_.begin(); name != barred_.end();) {
    if (must_wait(*name)) {
      ++name;
    } else {
      complete_.push_back(barred_.extract(name++).value());
    }
  }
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

IdSet Meetings::arrived_in_vain() const {
  IdSet all;
  for (const auto& [name, open] : open_) {
    if (open.set->members.vacancies() != 0 && !is_offered(open)) all.merge(open.arrived);
  }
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
      const Time released = let_go_at(member);
      if (released != Time() && now < released + limit_) {
        open.due = std::min(open.due, released + limit_);
        return;
      }
    }
    absent.push_back(member);
  });
  return absent;
}

std::vector<StuckMeeting> Meetings::stuck(Time now) {
  std::vector<Open*> old;
  for (auto& [name, open] : open_) {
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
