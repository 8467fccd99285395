#include "planning/open_batch.hpp"

#include <algorithm>
#include <utility>

#include "directory/wholeness.hpp"
#include "planning/job_end.hpp"
#include "planning/repair.hpp"
#include "planning/short_worlds.hpp"

namespace pset {
namespace {

// Ranks that waited out an election get this long to reach the new coordinator.
constexpr Duration kStartupGrace = std::chrono::milliseconds(2500);
// Every epoch wakes every process, and nobody can meet on a set with a vacancy. So while the job
// lacks processes, those that come get an epoch only this often.
constexpr Duration kPartialFillGap = std::chrono::seconds(2);
// A lost node is often back within seconds, and then no world need move away from its checkpoints.
// The slots that have been given up also need time to come back as spares.
constexpr Duration kWaitBeforePooling = std::chrono::seconds(5);

Departed departure_of(ProcessId process, Cause cause) { return {{{process.value, 1, 1}}, cause}; }

// A spare may meet, and the job end, before its node has said a word.
Bitmap staked_by(const Change& change, const Directory& before) {
  Bitmap staked;
  const Bitmap at_rest = change.enlisted.empty() ? Bitmap() : before.job_status().at_rest();
  if (at_rest.empty()) return staked;
  for (const Enlisted& pairs : change.enlisted) {
    for (uint32_t pair = 0; pair <= pairs.followers; ++pair) {
      const auto spare = before.process(ProcessId(pairs.spare.value + pair));
      if (spare && at_rest.test(spare->node)) staked.set(spare->node);
    }
  }
  return staked;
}

}  // namespace

OpenBatch::OpenBatch(PlannerState& state, const Planner::Moment& moment)
    : state_(state),
      directory_(state.ahead),
      moment_(moment),
      writer_(state.ahead, moment.index, moment.wall_time),
      unsettled_(moment.now >= state.review_at || state.owes_epoch) {}

void OpenBatch::depart(ProcessId process, Cause cause) {
  if (!directory_.processes().is_live(process)) return;
  if (!directory_.processes().is_spare(process)) {
    departed_.insert(process);
    ++departures_;
    unsettled_ = true;
  }
  writer_.add({.departed = {departure_of(process, cause)}});
  if (directory_.has_died_out(directory_.family_of(process))) unsettled_ = true;
}

void OpenBatch::depart_block(NodeId node, Cause cause) {
  for (const ProcessId process : directory_.live_processes_on(node)) {
    if (directory_.is_in_block(process)) depart(process, cause);
  }
}

void OpenBatch::settle() {
  state_.owes_epoch = false;
  bool may_pool = false;
  if (std::exchange(unsettled_, false) && !directory_.ended()) {
    const Time startup_due = give_up_on_missing_ranks();
    Draft draft(directory_.view(), spent_);
    state_.startup.make_ready_sets(draft);
    SparePicker spares = spare_picker();
    if (std::exchange(shuns_late_, false)) spares.bar_late_nodes();
    const IdSet departed = std::exchange(departed_, {});
    Repair::Verdict verdict = Repair(directory_, draft, departed).run(spares, moment_.wall_time);
    draft.follow_unions();
    if (!draft.working().empty()) {
      add_epoch({.sets = draft.finish(), .enlisted = std::move(verdict.enlisted)});
    }
    state_.review_at = std::min(state_.startup.is_under_way() ? startup_due : kNever,
                                steady_time(verdict.next_chance));
    may_pool = directory_.declares_worlds();
  }
  if (std::optional<Change> end = plan_requeue(directory_)) writer_.add(*std::move(end));
  if (directory_.ended()) state_.review_at = kNever;
  writer_.close();
  if (directory_.ended()) return;
  const auto has_vacancy = [&](const auto& named) {
    const SetPointer set = directory_.view().find(named.first);
    return set && set->members.vacancies() != 0;
  };
  const bool needs_suspects = !directory_.suspects().empty() && state_.has_vacancy() &&
                              std::ranges::any_of(directory_.worlds(), has_vacancy);
  if ((needs_suspects && free_suspects()) || (may_pool && pool_slots())) settle();
}

// The givers' launchers bring those slots back as spares, as they do after a drain.
bool OpenBatch::pool_slots() {
  std::vector<ProcessId> given;
  if (state_.has_vacancy() && !directory_.held())
    given = slots_to_pool(directory_, moment_.late, spare_picker());
  if (given.empty() || moment_.now >= state_.pool_at) {
    state_.pool_at = kNever;
    for (const ProcessId slot : given) depart(slot, Cause::kRejoined);
    return !given.empty();
  }
  if (state_.pool_at == kNever) state_.pool_at = moment_.now + kWaitBeforePooling;
  state_.review_at = std::min(state_.review_at, state_.pool_at);
  return false;
}

bool OpenBatch::free_suspects() {
  Drain undo{.drained = false, .others = directory_.suspects(), .reason = "no other spare is left"};
  if (undo.others.empty()) return false;
  undo.others.for_each([&](NodeId node) { undo.node = node; });
  writer_.add({.drain = std::move(undo)});
  unsettle();
  return true;
}

void OpenBatch::settle_or_put_off() {
  const bool crowded = writer_.full() && state_.inbox.size(Urgency::kComingOrGoing) != 0;
  // A declared world is filled wholly or not at all, so no such epoch is in vain.
  const auto lacks_spares = [&] { return !directory_.declares_worlds() && state_.unfilled() != 0; };
  const bool partial = unsettled_ && departed_.empty() && (crowded || lacks_spares());
  if (partial && crowded && !state_.owes_epoch) {
    state_.partial_fill_at = moment_.now + kPartialFillGap;
  }
  if (partial && moment_.now < state_.partial_fill_at) {
    state_.owes_epoch = true;
    state_.review_at = state_.partial_fill_at;
    return writer_.close();
  }
  const Epoch before = directory_.view().epoch();
  settle();
  if (partial && directory_.view().epoch() != before) {
    state_.partial_fill_at = moment_.now + kPartialFillGap;
  }
}

Time OpenBatch::give_up_on_missing_ranks() {
  const Duration grace = std::min(kStartupGrace, directory_.layout().startup_limit);
  if (directory_.held()) return kNever;
  // Entries' times are other daemons' wall clocks, which also run on through a suspension.
  if (state_.startup.is_under_way() && state_.startup_due == kNever) {
    state_.startup_due = moment_.now + directory_.layout().startup_limit;
  }
  const Time due = std::max(state_.startup_due, state_.began + grace);
  // An attach that waits may be a missing rank's. The next batch takes it.
  if (moment_.now < due || state_.inbox.size(Urgency::kComingOrGoing) != 0) return due;
  if (Runs missing = state_.startup.missing(); !missing.empty()) {
    writer_.add({.departed = {{std::move(missing), Cause::kNeverCame}}});
  }
  return kNever;
}

void OpenBatch::add_epoch(Change change) {
  for (const SetChange& changed : change.sets) {
    state_.meetings.cancel(changed.set.name, moment_.now);
    if (auto emptied = emptied_by(changed, directory_))
      change.emptied.push_back(*std::move(emptied));
  }
  change.disbanded = disbanded_by(change, directory_);
  if (Bitmap staked = staked_by(change, directory_); !staked.empty())
    change.status = {.staked = std::move(staked)};
  writer_.add(std::move(change));
}

void OpenBatch::renew(const std::string& name, ProcessId author) {
  Draft draft(directory_.view(), spent_);
  draft.mend(name, {});
  draft.follow_unions();
  add_epoch({.sets = draft.finish(), .author = author});
}

SparePicker OpenBatch::spare_picker() { return {directory_, moment_.late, moment_.wall_time}; }

Time OpenBatch::steady_time(std::optional<Duration> wall_time) const {
  return wall_time ? moment_.now + (*wall_time - moment_.wall_time) : kNever;
}

}  // namespace pset
