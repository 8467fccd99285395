#include "directory/open_repairs.hpp"

#include <algorithm>
#include <map>
#include <utility>

#include "base/lists.hpp"

namespace pset {
namespace {

bool are_apart(const Members& some, const Members& others) {
  for (uint32_t rank = 0; rank < some.size(); ++rank) {
    if (some.at(rank) != ProcessId() && others.rank_of(some.at(rank))) return false;
  }
  return some.size() != 0;
}

bool is_within(const Members& some, const Members& others) {
  for (uint32_t rank = 0; rank < some.size(); ++rank) {
    if (some.at(rank) == ProcessId() || !others.rank_of(some.at(rank))) return false;
  }
  return some.size() != 0;
}

bool has_any(const Members& members, const std::vector<Enlisted>& enlisted) {
  for (const Enlisted& pairs : enlisted) {
    for (uint32_t pair = 0; pair <= pairs.followers; ++pair) {
      if (members.rank_of(ProcessId(pairs.spare.value + pair))) return true;
    }
  }
  return false;
}

template <class Test>
auto once_for_each_name(Test test) {
  return [test, known = std::map<std::string, bool>()](const std::string& name) mutable {
    const auto [place, fresh] = known.try_emplace(name);
    if (fresh) place->second = test(name);
    return place->second;
  };
}

void note_finished(const Runs& processes, RunTable<uint32_t>& finished) {
  if (length(processes) > kMaxProcesses) return;
  for_each_number(processes, [&](uint32_t id) {
    if (id != 0 && id <= kMaxProcessId) finished.assign(ProcessId(id), 1, 1);
  });
}

End loss_in(const std::string& set) {
  return {kResultsLost, fmt::format("results may be lost: {} lost a member, and had not met "
                                    "again when the program ended the job",
                                    set)};
}

}  // namespace

void OpenRepairs::note_loss(Index index, ProcessId member, Cause cause) {
  if (std::exchange(lost_in_, index) != index) lost_.clear();
  lost_.push_back({member, cause});
}

std::vector<OpenRepairs::Repair> OpenRepairs::find_repairs(Index index, const Change& change,
                                                           const View& before) {
  if (change.sets.empty() || std::exchange(lost_in_, Index()) != index) return {};
  const std::vector<Death> lost = std::exchange(lost_, {});
  const auto has_met = [&](const SetChange& one) { return before.all_meetings(one.set.name) != 0; };
  if (std::ranges::none_of(change.sets, has_met)) return {};
  std::vector<std::vector<size_t>> sets_of(lost.size());  // as places in change.sets
  for (size_t place = 0; place < change.sets.size(); ++place) {
    const SetPointer set = before.find(change.sets[place].set.name);
    for (size_t one = 0; one < lost.size(); ++one) {
      if (set && set->members.rank_of(lost[one].process)) sets_of[one].push_back(place);
    }
  }
  std::map<std::vector<size_t>, std::vector<ProcessId>> alike;
  for (size_t one = 0; one < lost.size(); ++one)
    alike[sets_of[one]].push_back(lost[one].cause == Cause::kCrashed ? lost[one].process
                                                                     : ProcessId());
  std::vector<Repair> repairs;
  for (auto& [places, processes] : alike) {
    Repair& repair = repairs.emplace_back(Repair{.lost = std::move(processes)});
    for (const size_t place : places) {
      repair.changed.push_back(change.sets[place].set.name);
      if (has_met(change.sets[place])) repair.sets.push_back(repair.changed.back());
    }
  }
  return repairs;
}

void OpenRepairs::apply(const Change& change, std::vector<Repair> repairs, const View& view) {
  if (change.status) note_finished(change.status->finished, finished_);
  open(std::move(repairs), change, view);
  for (const SetChange& changed : change.sets) {
    if (!changed.deleted) continue;
    for (Repair& older : open_) std::erase(older.sets, changed.set.name);
  }
  for (const Met& met : change.met) close(met, view);
  std::erase_if(open_, [](const Repair& older) { return older.sets.empty(); });
}

void OpenRepairs::open(std::vector<Repair> repairs, const Change& change, const View& view) {
  auto is_refilled = once_for_each_name([&](const std::string& name) {
    const SetPointer set = view.find(name);
    return set && (set->members.vacancies() != 0 || has_any(set->members, change.enlisted));
  });
  std::vector<Repair> others;
  for (Repair& repair : repairs) {
    repair.epoch = view.epoch();
    repair.only_shrank = std::ranges::none_of(repair.sets, std::ref(is_refilled));
    const auto same = std::ranges::find_if(open_, [&](const Repair& older) {
      return older.sets == repair.sets && older.changed == repair.changed;
    });
    if (same == open_.end()) {
      others.push_back(std::move(repair));
      continue;
    }
    same->epoch = repair.epoch;
    same->only_shrank &= repair.only_shrank;
    same->lost.insert(same->lost.end(), repair.lost.begin(), repair.lost.end());
  }
  move_onto(open_, others);
}

// A program meets on one of its overlapping sets, and takes the others from that meeting's view.
void OpenRepairs::close(const Met& met, const View& view) {
  const std::string& name = met.set.name;
  if (!met.offered) std::erase_if(mendings_, [&](const Mending& old) { return old.set == name; });
  const SetPointer set = met.meeting == 1 ? view.find(name) : nullptr;
  if (!set) return;
  const auto compared = [&](auto holds) {
    return once_for_each_name([&, holds](const std::string& struck) {
      const SetPointer other = view.find(struck);
      return !other || holds(other->members, set->members);
    });
  };
  auto overlaps = compared(std::not_fn(are_apart));
  auto is_covered = compared(is_within);
  std::vector<ProcessId> lost;
  for (Repair& repair : open_) {
    const size_t mended = std::ranges::count(repair.changed, name) != 0
                              ? std::erase_if(repair.sets, std::ref(overlaps))
                              : std::erase_if(repair.sets, std::ref(is_covered));
    if (mended != 0) lost.insert(lost.end(), repair.lost.begin(), repair.lost.end());
  }
  if (lost.empty()) return;
  mendings_.push_back({name, set->epoch,
                       met.offered ? std::nullopt : std::optional<Runs>(set->members.runs()),
                       std::move(lost)});
}

std::optional<End> OpenRepairs::loss(const EndCaller& caller, const Runs& unlogged) const {
  RunTable<uint32_t> finished = finished_;
  note_finished(unlogged, finished);
  const auto has_finished = [&](ProcessId id) { return finished.get(id) != 0; };
  for (const Repair& repair : open_) {
    if (repair.sets.empty() || (repair.only_shrank && repair.epoch <= caller.seen)) continue;
    if (!std::ranges::all_of(repair.lost, has_finished)) return loss_in(repair.sets.front());
  }
  for (const auto& [set, epoch, members, lost] : mendings_) {
    if (epoch <= caller.seen || std::ranges::all_of(lost, has_finished)) continue;
    if (!members || std::ranges::count(expand(*members), caller.process.value) != 0)
      return loss_in(set);
  }
  return std::nullopt;
}

}  // namespace pset
