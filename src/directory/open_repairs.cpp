#include "directory/open_repairs.hpp"

#include <algorithm>
#include <utility>

#include "directory/holders.hpp"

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

std::optional<OpenRepairs::Repair> OpenRepairs::find_repair(Index index, const Change& change,
                                                            const View& before) {
  if (change.sets.empty() || std::exchange(lost_in_, Index()) != index) return std::nullopt;
  const std::vector<Death> lost = std::exchange(lost_, {});
  Repair repair;
  IdSet at_stake;
  for (const SetChange& changed : change.sets) {
    repair.changed.push_back(changed.set.name);
    const SetPointer set = before.find(changed.set.name);
    if (!set || before.all_meetings(changed.set.name) == 0) continue;
    const IdSet holders = holders_of(set->members);
    if (std::ranges::none_of(lost, [&](const Death& one) { return holders.contains(one.process); }))
      continue;
    repair.sets.push_back(changed.set.name);
    at_stake.merge(holders);
  }
  for (const auto& [process, cause] : lost) {
    if (at_stake.contains(process))
      repair.lost.push_back(cause == Cause::kCrashed ? process : ProcessId());
  }
  return repair;
}

void OpenRepairs::apply(const Change& change, std::optional<Repair> repair, const View& view) {
  if (change.status) note_finished(change.status->finished, finished_);
  if (repair) open(*std::move(repair), change, view);
  for (const SetChange& changed : change.sets) {
    if (!changed.deleted) continue;
    for (Repair& older : open_) std::erase(older.sets, changed.set.name);
  }
  for (const Met& met : change.met) close(met, view);
  std::erase_if(open_, [](const Repair& older) { return older.sets.empty(); });
}

void OpenRepairs::open(Repair repair, const Change& change, const View& view) {
  repair.epoch = view.epoch();
  repair.only_shrank = std::ranges::none_of(repair.sets, [&](const std::string& name) {
    const SetPointer set = view.find(name);
    return set && (set->members.vacancies() != 0 || has_any(set->members, change.enlisted));
  });
  const auto same = std::ranges::find_if(open_, [&](const Repair& older) {
    return older.sets == repair.sets && older.changed == repair.changed;
  });
  if (same == open_.end()) return open_.push_back(std::move(repair));
  same->epoch = repair.epoch;
  same->only_shrank &= repair.only_shrank;
  same->lost.insert(same->lost.end(), repair.lost.begin(), repair.lost.end());
}

// A program meets on one of its overlapping sets, and takes the others from that meeting's view.
void OpenRepairs::close(const Met& met, const View& view) {
  const std::string& name = met.set.name;
  if (!met.offered) std::erase_if(mendings_, [&](const Mending& old) { return old.set == name; });
  const SetPointer set = met.meeting == 1 ? view.find(name) : nullptr;
  if (!set) return;
  for (Repair& repair : open_) {
    const bool was_changed = std::ranges::count(repair.changed, name) != 0;
    const auto is_mended = [&](const std::string& struck) {
      const SetPointer other = view.find(struck);
      return !other || (was_changed ? !are_apart(other->members, set->members)
                                    : is_within(other->members, set->members));
    };
    if (std::erase_if(repair.sets, is_mended) == 0) continue;
    mendings_.push_back({name, set->epoch,
                         met.offered ? std::nullopt : std::optional<Runs>(set->members.runs()),
                         repair.lost});
  }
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
