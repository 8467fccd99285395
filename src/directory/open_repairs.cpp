#include "directory/open_repairs.hpp"

#include <algorithm>
#include <utility>

namespace pset {
namespace {

bool are_apart(const Members& some, const Members& others) {
  for (uint32_t rank = 0; rank < some.size(); ++rank) {
    if (some.at(rank) != ProcessId() && others.rank_of(some.at(rank))) return false;
  }
  return some.size() != 0;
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
  lost_.push_back(cause == Cause::kCrashed ? member : ProcessId());
}

void OpenRepairs::apply(Index index, const Change& change, const View& view) {
  if (change.status) note_finished(change.status->finished, finished_);
  if (!change.sets.empty() && std::exchange(lost_in_, Index()) == index) open(change, view);
  for (const SetChange& changed : change.sets) {
    if (!changed.deleted) continue;
    for (Repair& repair : open_) std::erase(repair.sets, changed.set.name);
  }
  for (const Met& met : change.met) close(met.set.name, view, met.offered);
  std::erase_if(open_, [](const Repair& repair) { return repair.sets.empty(); });
}

void OpenRepairs::open(const Change& change, const View& view) {
  Repair repair{.epoch = view.epoch(), .only_shrank = true, .lost = std::exchange(lost_, {})};
  for (const SetChange& changed : change.sets) {
    const SetPointer set = view.find(changed.set.name);
    if (!set || view.all_meetings(changed.set.name) == 0) continue;
    repair.sets.push_back(changed.set.name);
    const auto is_in = [&](const Enlisted& one) {
      return set->members.rank_of(one.spare).has_value();
    };
    if (set->members.vacancies() != 0 || std::ranges::any_of(change.enlisted, is_in))
      repair.only_shrank = false;
  }
  const auto same = std::ranges::find(open_, repair.sets, &Repair::sets);
  if (same == open_.end()) return open_.push_back(std::move(repair));
  same->epoch = repair.epoch;
  same->only_shrank &= repair.only_shrank;
  same->lost.insert(same->lost.end(), repair.lost.begin(), repair.lost.end());
}

// A program meets on one of its overlapping sets, and takes the others from that meeting's view.
void OpenRepairs::close(const std::string& met, const View& view, bool by_offers) {
  const SetPointer set = view.find(met);
  if (!by_offers) std::erase_if(mendings_, [&](const Mending& old) { return old.set == met; });
  for (Repair& repair : open_) {
    if (!set || std::erase(repair.sets, met) == 0) continue;
    mendings_.push_back({met, set->epoch,
                         by_offers ? std::nullopt : std::optional<Runs>(set->members.runs()),
                         repair.lost});
    std::erase_if(repair.sets, [&](const std::string& name) {
      const SetPointer other = view.find(name);
      return !other || !are_apart(other->members, set->members);
    });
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
