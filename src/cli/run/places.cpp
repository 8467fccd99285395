#include "cli/run/places.hpp"

#include <algorithm>

#include "directory/needs.hpp"
#include "directory/slot.hpp"
#include "directory/wholeness.hpp"
#include "os/spawn.hpp"

namespace pset::cli {
namespace {

int status_of(const RankExit& exit) {
  return exit.status == 0 && exit.stopped_by != 0 ? launch::status_for(exit.stopped_by)
                                                  : exit.status;
}

}  // namespace

void Places::note(const Event& event, const Replay& replay) {
  if (layout_.sets.empty()) layout_ = replay.directory().layout();
  if (event.change == nullptr) return;
  const View& view = replay.directory().view();
  note_spares(event);
  for (const SetChange& changed : event.change->sets) {
    const std::string& name = changed.set.name;
    // The layout's ranks are what was launched, even if the program has deleted their set.
    if (changed.deleted && std::ranges::count(layout_.sets, name, &LayoutSet::name) > 0)
      deleted_.try_emplace(name, replay.before().find(name));
    if (SetPointer set = view.find(name)) {
      present_[name] = std::move(set);
    } else {
      present_.erase(name);
    }
  }
  for (const Met& met : event.change->met) note_meeting(met, view);
  if (const auto& status = event.change->status; status && event.kind == EventKind::kExit) {
    for (const RankExit& exit : status->exits) note_exit(exit);
  }
}

void Places::close(Directory directory, const std::vector<RankExit>& exits,
                   std::set<uint32_t> busy) {
  directory_ = std::move(directory);
  busy_ = std::move(busy);
  for (const RankExit& exit : exits) note_exit(exit);
}

void Places::note_standstill() {
  standstill_ = true;
  deserted_ = !has_members(directory_.view());
}

void Places::note_exit(const RankExit& exit) {
  const size_t number = exits_.size();
  exits_.push_back(exit);
  for_each_number(exit.processes, [&](uint32_t id) { exit_by_process_[ProcessId(id)] = number; });
  if (!exit.processes.empty()) return;
  size_t& worst = exit_by_label_.try_emplace(exit.label, number).first->second;
  if (status_of(exits_[worst]) == 0) worst = number;
}

void Places::note_spares(const Event& event) {
  for (const Attached& row : event.change->attached.rows()) {
    if (row.spare) came_as_spares_.insert(row.process);
  }
  for (const Enlisted& pairs : event.change->enlisted) {
    for (uint32_t pair = 0; pair <= pairs.followers; ++pair) {
      const ProcessId spare(pairs.spare.value + pair);
      const bool succeeds = pairs.predecessor != ProcessId();
      const ProcessId predecessor(succeeds ? pairs.predecessor.value + pair : 0);
      enlistments_[spare] = {predecessor, event.index, exit_by_process_.contains(spare)};
      unmet_.insert(spare);
      if (succeeds) successors_[predecessor] = spare;
    }
  }
}

void Places::note_meeting(const Met& met, const View& view) {
  const SetPointer set = unmet_.empty() ? nullptr : view.find(met.set.name);
  if (!set || set->id != met.set) return;
  if (std::exchange(last_met_[met.set.name], met.set.version) == met.set.version) return;
  set->members.tree().for_each_slot(
      [&](uint32_t /*rank*/, Slot slot) { unmet_.erase(owner(slot)); });
}

// A set that shrinks can do without those who have failed, but not without those yet to come.
std::vector<ProcessId> Places::last_holders() const {
  std::vector<ProcessId> holders;
  for (const Sets* sets : {&present_, &deleted_}) {
    for (const auto& [name, set] : *sets) {
      if (!set || !set->parents.empty() || set->repair == PSET_REPAIR_SHRINK) continue;
      set->members.tree().for_each_slot(
          [&](uint32_t /*rank*/, Slot slot) { holders.push_back(owner(slot)); });
    }
  }
  for (const LayoutSet& set : layout_.sets) {
    if (present_.contains(set.name) || deleted_.contains(set.name)) continue;
    for (const uint32_t rank : expand(set.ranks)) {
      const ProcessId id = id_of_rank(rank);
      const bool is_gone = exit_of(id) != nullptr || directory_.processes().departure(id);
      if (set.repair != PSET_REPAIR_SHRINK || !is_gone) holders.push_back(id);
    }
  }
  for (ProcessId& holder : holders) {
    while (successors_.contains(holder)) holder = successors_.at(holder);
  }
  return holders;
}

// Tasks may share a label. So it serves only for a rank that never attached, which has the id that
// was kept for it, and for a process that went while its task had no daemon to ask.
const RankExit* Places::exit_of(ProcessId process) const {
  if (const auto found = exit_by_process_.find(process); found != exit_by_process_.end())
    return &exits_[found->second];
  const std::optional<ProcessRecord> record = directory_.process(process);
  const auto found = exit_by_label_.find(record ? record->label : Label{0, process.value - 1});
  if (found == exit_by_label_.end() || directory_.processes().is_live(process)) return nullptr;
  const RankExit& exit = exits_[found->second];
  return record && exit.names_all ? nullptr : &exit;
}

Places::Held Places::held(ProcessId process) const {
  const auto found = enlistments_.find(process);
  if (found == enlistments_.end())
    return came_as_spares_.contains(process) ? Held::kNo : Held::kYes;
  if (!unmet_.contains(process) || directory_.processes().departure(process) == Cause::kLeft)
    return Held::kYes;
  if (found->second.had_exited) return Held::kNo;
  const RankExit* exit = exit_of(process);
  // One that lives and has been at no meeting is still waiting for its first.
  if (exit == nullptr && directory_.processes().is_live(process)) return Held::kNo;
  if (exit == nullptr || exit->last_read == Index()) return Held::kUnknown;
  return exit->last_read >= found->second.index ? Held::kYes : Held::kNo;
}

bool Places::has_ended_cleanly(ProcessId process) const {
  const std::optional<Cause> cause = directory_.processes().departure(process);
  if (cause && cause != Cause::kCrashed && cause != Cause::kLeft && cause != Cause::kNeverCame)
    return false;  // it was put out, however it exited then
  if (const RankExit* exit = exit_of(process)) return status_of(*exit) == 0;
  const Label label = directory_.process(process).value_or(ProcessRecord()).label;
  // If its task was over before it attached, it has detached, and nobody will see how it exits.
  const bool is_in_doubt = busy_.contains(label.rank) || exit_by_label_.contains(label);
  return cause == Cause::kLeft && !(label.launch == 0 && is_in_doubt);
}

// To the job, an exit without pset_leave is a crash whatever its status. So a spare may be given a
// rank that has been finished. If it is unknown who held the rank last, all who may have count.
bool Places::is_finished(ProcessId holder) const {
  while (holder != ProcessId()) {
    const Held has_held = held(holder);
    if (has_held != Held::kNo && !has_ended_cleanly(holder)) return false;
    if (has_held == Held::kYes) return true;
    holder = enlistments_.contains(holder) ? enlistments_.at(holder).predecessor : ProcessId();
  }
  return false;
}

// An idle spare's exit is no work done, unless the job has had nothing but spares.
bool Places::is_any_finished() const {
  std::set<ProcessId> holders;
  for (const LayoutSet& set : layout_.sets)
    for_each_number(set.ranks, [&](uint32_t rank) { holders.insert(id_of_rank(rank)); });
  for (const auto& [spare, enlistment] : enlistments_) holders.insert(spare);
  if (holders.empty()) return std::ranges::count(exits_, 0, status_of) != 0;
  return std::ranges::any_of(holders, [this](ProcessId holder) {
    return exit_of(holder) != nullptr && is_finished(holder);
  });
}

bool Places::is_member(ProcessId process) const {
  return directory_.processes().is_live(process) && !directory_.processes().is_spare(process);
}

bool Places::is_working(ProcessId process) const {
  return !deserted_ && is_member(process) && exit_of(process) == nullptr && !is_finished(process);
}

bool Places::any_process(const std::function<bool(ProcessId)>& test) const {
  for (ProcessId id(1); id <= directory_.processes().highest(); id = id.next()) {
    if (test(id)) return true;
  }
  return false;
}

bool Places::has_workers() const {
  return any_process([this](ProcessId process) { return is_working(process); });
}

bool Places::is_to_come(ProcessId holder) const {
  return directory_.processes().is_unused(holder) && exit_of(holder) == nullptr;
}

bool Places::awaits_a_rank() const {
  return std::ranges::any_of(last_holders(), [this](ProcessId one) { return is_to_come(one); });
}

bool Places::is_exit_awaited(ProcessId process, const Bitmap& nodes) const {
  const std::optional<Cause> cause = directory_.processes().departure(process);
  if (cause != Cause::kCrashed && cause != Cause::kLeft) return false;
  if (exit_of(process) != nullptr || held(process) == Held::kNo) return false;
  const std::optional<ProcessRecord> record = directory_.process(process);
  // A spare that waits in a finished rank has a stake too, and keeps it for ever.
  return record && nodes.test(record->node) &&
         (may_hold_results(directory_, record->node) || !has_members_on(directory_, record->node));
}

bool Places::awaits_exit_from(const Bitmap& nodes) const {
  return any_process([&](ProcessId process) { return is_exit_awaited(process, nodes); });
}

bool Places::are_all_workers_blocked(const std::vector<StuckMeeting>& stuck) const {
  std::set<ProcessId> blocked;
  for (const StuckMeeting& meeting : stuck) {
    const SetPointer set = directory_.view().find(meeting.set.name);
    if (!set || set->id != meeting.set || set->members.vacancies() == 0) continue;
    if (meeting.missing_count > set->members.vacancies()) continue;
    set->members.tree().for_each_slot(
        [&](uint32_t /*rank*/, Slot slot) { blocked.insert(owner(slot)); });
  }
  return !any_process([&](ProcessId one) { return is_working(one) && !blocked.contains(one); });
}

bool Places::can_go_on(const std::vector<StuckMeeting>& stuck, const Bitmap& nodes) const {
  bool is_blocked = standstill_ && has_workers();
  for (const StuckMeeting& meeting : stuck) {
    const SetPointer set = directory_.view().find(meeting.set.name);
    if (!set || set->members.vacancies() == 0) continue;
    set->members.tree().for_each_slot(
        [&](uint32_t /*rank*/, Slot slot) { is_blocked = is_blocked || is_working(owner(slot)); });
  }
  return !is_blocked && std::ranges::all_of(last_holders(), [&](ProcessId holder) {
    return is_to_come(holder) || is_working(holder) || is_finished(holder) ||
           is_exit_awaited(holder, nodes);
  });
}

bool is_wish_for_requeue(const RankExit& exit) {
  return exit.status == EX_TEMPFAIL && exit.stopped_by != 0;
}

std::optional<int> Places::first_failure() const {
  if (std::ranges::any_of(exits_, is_wish_for_requeue)) return EX_TEMPFAIL;
  auto first = std::ranges::find_if(exits_, [](const RankExit& exit) { return exit.status != 0; });
  // A crash tells more than an orderly stop.
  if (first == exits_.end())
    first = std::ranges::find_if(exits_, [](const RankExit& exit) { return exit.stopped_by != 0; });
  return first == exits_.end() ? std::nullopt : std::optional(status_of(*first));
}

int Places::status() const {
  const auto finished = [this](ProcessId holder) { return is_finished(holder); };
  if (!has_workers() && is_any_finished() && std::ranges::all_of(last_holders(), finished))
    return 0;
  return first_failure().value_or(1);
}

}  // namespace pset::cli
