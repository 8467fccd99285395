#include "launch/policy/group_lifecycle.hpp"

#include <sysexits.h>

#include <csignal>

#include "base/duration.hpp"
#include "os/spawn.hpp"

namespace pset::launch {
namespace {

using Kind = Ending::Kind;

bool never_ran(const RankExited& exited) {
  return exited.stage < Stage::kInitialized &&
         (exited.status == kCannotExecute || exited.status == kNotFound ||
          (exited.killed && exited.status == status_for(SIGILL)));
}

std::string explain_start(uint32_t rank, int status) {
  return fmt::format("rank {} could not start here, with status {}", rank, status);
}

std::string name_losses(std::span<const std::string> nodes) {
  constexpr size_t kMostNames = 8;
  const std::span named = nodes.first(std::min(nodes.size(), kMostNames));
  const std::string rest = fmt::format(" and {} more", nodes.size() - named.size());
  return fmt::format("it has lost {}{}", fmt::join(named, ", "),
                     nodes.size() > kMostNames ? rest : "");
}

// A scheduler signals all processes in some order, so the launcher's own signal may follow this.
bool may_answer_signal(const Ending& ending) {
  return (ending.kind == Kind::kSignalled && ending.status == status_for(SIGTERM)) ||
         (ending.kind == Kind::kExited && ending.status == EX_TEMPFAIL);
}

bool is_deliberate(const Ending& ending) {
  return ending.kind == Kind::kExited || ending.kind == Kind::kAborted ||
         (ending.kind == Kind::kSignalled && ending.status == status_for(SIGABRT));
}

const char* describe(RestartCause cause) {
  return cause == RestartCause::kRejection   ? "checkpoints were rejected"
         : cause == RestartCause::kLostFiles ? "a node's files in /dev/shm were removed"
                                             : "pset restart asked for it";
}

// Among many worlds, a launcher that has just got rank 0 has not seen which nodes the world had.
std::string cause_of(const Met& met, bool same_shape) {
  if (!met.lost.empty()) return name_losses(met.lost);
  if (!same_shape) return "its members have changed; see pset log " + met.world.set.name;
  if (met.least.kind == Kind::kOutOfTouch) return "a node was out of touch";
  if (met.least.kind == Kind::kRestarted) return describe(RestartCause(met.least.status - 1));
  if (met.least.names_a_rank()) return met.least.explain(met.culprit);
  return "it has a new version";
}

}  // namespace

std::vector<Effect> Machine::step(const Clocks& clocks, Event event) {
  const Duration gap = clocks.now - std::exchange(clocks_, clocks).now;
  const bool slept = gap > policy_.longest_nap();
  if (slept && phase_ == Phase::kRunning) stop_ranks();
  if (!slept) killed_for_ += gap;
  if (!slept) grace_.pass(gap);
  if (!slept && has_ranks() && !has_lease() && !job_held_) {
    unleased_for_ += gap;
    stalled_for_ += gap;
  }
  // Before the event, which the ranks' stop may explain.
  if (released_ && clocks_.now - kBriefStop >= leased_until_) lose_touch();
  if (phase_ == Phase::kStopped && clocks_.now - kLongStop >= leased_until_) lost_touch_ = true;
  std::visit([&](auto& alternative) { on(alternative); }, event);
  if (!awaits_signal() && gone_) {
    const RanksGone gone = *gone_;
    gone_.reset();
    on(gone);
  }
  return std::exchange(effects_, {});
}

// No bell rings for a lease. A job's first world may meet before its first, and a renewal may come
// at the last moment. On a healthy node each renewal comes just before the lease is `running_out`,
// so the ticks fall in step with the renewals, and pass each on at once without a further look.
Time Machine::deadline() const {
  const Time tick = clocks_.now + kTickInterval;
  if (phase_ != Phase::kRunning) return tick;
  const Time running_out = leased_until_ - std::max(kTickInterval, policy_.ride_through * 13 / 20);
  const Duration left = has_lease() ? leased_until_ - clocks_.now : Duration();
  const Duration soonest = std::clamp(left / 8, kTickInterval / 10, kTickInterval);
  const Time look = std::clamp(running_out, clocks_.now + soonest, tick);
  return has_lease() ? std::min(look, held_until_.value_or(kNever)) : look;
}

// Successors need time for their retries. In place a kill may cost all copies of the ranks' state.
bool Machine::must_free_locks() const {
  const auto is_past = [&](Duration limit) {
    return limit != Duration() && unleased_for_ >= limit;
  };
  return phase_ == Phase::kStopped &&
         (is_past(policy_.stall) || (!world_.in_place && is_past(policy_.retries.limit / 2)));
}

void Machine::on(Met& met) {
  if (phase_ != Phase::kWaiting) return;
  if (const std::optional<End> end = judge(met)) {
    phase_ = Phase::kDeciding;
    effects_.emplace_back(EndJob{*end});
    return;
  }
  if (stays_for_finish_) return leave_unfinished();
  grace_.cancel();
  follows_failed_start_ =
      !met.crashes.empty() && Ending::unpack(met.crashes.back()).lacks_program();
  if (follows_failed_start_) doubt_.reset();  // an old member has found the same
  if (doubt_) return on(Unfit{doubt_->why});
  const std::string cause = cause_of(met, has_same_members(met.world));
  if (met.world.restarts > 0 && !has_same_members(met.world)) has_newcomers_ = true;
  // The job has gone on without this node since its start failed, so it comes back as a newcomer.
  if (!world_.in_place && ending_.lacks_program() && met.world.restarts > world_.restarts + 1)
    has_run_ = in_first_world_ = false;
  // The wait is the job's, and would be for other worlds' ranks. All of our last ranks have met,
  // and they were released only when every earlier one had stopped.
  follows_own_ = policy_.is_one_of_many && has_same_members(met.world) && !held_until_;
  met.world.follows_answer = has_same_members(met.world) && is_deliberate(met.least);
  held_until_ = kNever;
  released_ = false;
  world_ = std::move(met.world);
  world_.is_last_chance = crashes_.is_last_chance();
  if (++worlds_ == 1) in_first_world_ = world_.restarts == 0;
  phase_ = Phase::kRunning;
  ending_ = {.kind = Kind::kFinished};
  excused_.reset();
  spent_.clear();
  lost_files_ = false;
  lost_touch_ = winding_down_ = false;
  doubtful_until_ = {};
  started_ = clocks_.now;
  if (world_.restarts > 0 && is_spokesman()) {
    effects_.emplace_back(
        Say{fmt::format("restarting {} with {} rank{}, since {}", to_string(world_.set),
                        world_.size(), world_.size() == 1 ? "" : "s", cause)});
  }
  effects_.emplace_back(
      StartRanks{met.least.status, retries_.pause(), suspicion_.reason(), crashes_.pack()});
}

std::optional<End> Machine::judge(const Met& met) {
  const Ending& least = met.least;
  const bool is_new = met.world.checkpoint && checkpoints_.insert(*met.world.checkpoint).second;
  const bool progressed = std::exchange(kept_, false) || is_new;
  if (progressed) crashes_.note_progress();
  if (!met.crashes.empty()) crashes_.inherit(met.crashes);
  if (progressed) retries_.note_progress();
  has_swapped_ = policy_.is_one_of_many && (met.follows_swap || (has_swapped_ && !progressed));
  if (progressed || met.world.restarts != world_.restarts + 1) suspicion_.clear();
  const bool same_members = has_same_members(met.world);
  if (met.world.restarts > 0 && !(same_members && least.is_failure())) retries_.note_fault();
  if (!same_members) return std::nullopt;
  const std::string what = least.explain(met.culprit);
  const Duration lifetime = clocks_.now - started_;
  if (least.kind == Kind::kFinished && least.status != 0)
    return End{least.status, fmt::format("the results of {} may be incomplete", met.culprit)};
  if (least.kind == Kind::kFinished) return End{0, "every rank has exited"};
  // This asks for a requeue, which no retry must get in the way of.
  if (met.follows_warning && least.is_failure() && least.status == EX_TEMPFAIL)
    return End{EX_TEMPFAIL, what};
  const bool retried = least.is_failure() && retries_.excuses(least, lifetime, clocks_.now);
  const bool crashed = retries_.counts_as_crash(least);
  if (least.is_failure() && !retried && !crashed) return End{least.exit_status(), what};
  // Another node's trouble may be what excuses our failure.
  if ((least.kind == Kind::kOutOfTouch || least.kind == Kind::kPortTaken) &&
      (ending_.is_failure() || ending_.is_crash()))
    excused_ = ending_;
  if (excused_ && crashes_.note_doubt(lifetime)) {
    return End{std::max(excused_->exit_status(), 1),
               fmt::format("rank {} {}, after {} restarts with no progress between", excused_->rank,
                           excused_->describe(), crashes_.count() - 1)};
  }
  // A swap costs one of many worlds no spare, so a program that always fails would try every node.
  if (lifetime >= Crashes::kLongLife) has_swapped_ = false;
  if ((crashed || retried) && !has_swapped_)
    suspicion_.note(least.kind != Kind::kHung && world_.is_local(least.rank), lifetime);
  if (!crashed) return std::nullopt;
  if (!crashes_.note(least, lifetime) || retried) return std::nullopt;
  return End{least.exit_status(), crashes_.explain(what)};
}

void Machine::on(const RankExited& exited) {
  if (finishing_ && exited.status != 0) {
    fail_after_end({exited.killed ? Kind::kSignalled : Kind::kExited, exited.rank, exited.status});
  }
  if (!has_ranks() || exit_status_ || doubt_) return;
  if (never_ran(exited) && is_newcomer() && !follows_failed_start_ && !policy_.is_one_of_many) {
    doubt_ = {
        explain_start(exited.rank, exited.status),
        clocks_.now + (clocks_.now - started_) + 3 * policy_.ride_through + 2 * kTickInterval};
    // Like any change of members, our leaving explains what fails elsewhere.
    note({Kind::kOvertaken});
    return kill_ranks();
  }
  if (exited.status != 0) {
    const Kind kind = exited.killed ? Kind::kSignalled : Kind::kExited;
    fail({kind, exited.rank, exited.status, {}, never_ran(exited) && has_newcomers_},
         exited.ago + (clocks_.now - exited.as_of.value_or(clocks_.now)));
  }
}

void Machine::on(const RankFailed& failed) {
  if (finishing_ && failed.kind != Kind::kUnfinalized)
    fail_after_end({failed.kind, failed.rank, failed.status});
  if (!has_ranks() || exit_status_ || doubt_) return;
  if (failed.at_start && is_newcomer() && !policy_.is_one_of_many)
    return on(Unfit{"pset-pmix has failed"});
  fail({failed.kind, failed.rank, failed.status},
       failed.ago + (clocks_.now - failed.as_of.value_or(clocks_.now)));
}

void Machine::on(Flapped /*flapped*/) { unsettled_until_ = clocks_.now + kAftermath; }

void Machine::on(const LockHeld& lock) {
  if (!must_free_locks()) return;
  effects_.emplace_back(Say{fmt::format(
      "killing this node's ranks, since they are out of touch and have locked {}", lock.file)});
  note({Kind::kOutOfTouch});
  kill_ranks();
}

void Machine::on(FilesRemoved /*removed*/) { lost_files_ = true; }

void Machine::on(CheckpointKept /*kept*/) {
  kept_ = true;
  grace_.note_commit();
}

void Machine::on(RanksGone gone) {
  if (!has_ranks()) return;
  if (awaits_signal()) return void(gone_ = gone);
  has_run_ = has_run_ || gone.ran;
  if (stays_for_finish_ && ending_.kind != Kind::kFinished) {
    phase_ = Phase::kWaiting;
    return leave_unfinished();
  }
  if (exit_status_) return quit();
  if (has_given_up_) return void(phase_ = Phase::kDeciding);
  // A rank of another node may have failed first, in talking to that other program.
  if (gone.lacked_port && (ending_.is_failure() || ending_.kind == Kind::kSuperseded)) {
    if (!excused_ && ending_.is_failure()) excused_ = ending_;
    ending_ = {.kind = Kind::kPortTaken, .wall_time = ending_.wall_time};
  }
  if (!doubt_ && (gone.ran || !give_way(gone))) return arrive();
  phase_ = Phase::kDoubting;
}

// Only a try on another node shows whose fault a failed start is. The first world gets one only if
// the program's own file is at fault: a script may have a mistyped step that a second run skips.
bool Machine::give_way(const RanksGone& gone) {
  if (!ending_.lacks_program() || world_.in_place) return false;
  if (world_.restarts == 0 && !gone.lacked_file) return false;
  // One fault may take the program from many members. Only spares show that it starts nowhere.
  const bool is_news = !follows_failed_start_ || is_newcomer();
  Crashes counted = crashes_;
  if (is_news && counted.note(ending_, {})) return false;
  effects_.emplace_back(GiveWay{explain_start(ending_.rank, ending_.status), counted.pack()});
  return true;
}

void Machine::on(MustStay /*stay*/) {
  if (phase_ == Phase::kDoubting) arrive();
}

void Machine::on(Checked checked) {
  const bool over =
      checked.state == PSET_STATE_EVICTED || (checked.state == PSET_STATE_CHANGED && !exit_status_);
  if (phase_ == Phase::kDoubting && over) return arrive();
  if (phase_ != Phase::kRunning && phase_ != Phase::kStopped) return;
  if (over) {
    note({checked.renewed ? Kind::kSuperseded : Kind::kOvertaken});
    return kill_ranks();
  }
  // Peers extend a lease through a slow election, which would otherwise stop every rank.
  if (checked.state == PSET_STATE_OUT_OF_TOUCH && !has_lease()) lose_touch();
}

void Machine::on(Confirmed /*confirmed*/) {
  confirmed_ = true;
  follow_lease();
}

void Machine::follow_lease() {
  if (!has_lease()) return;
  unleased_for_ = stalled_for_ = {};
  if (phase_ == Phase::kRunning && held_until_) release_ranks();
  if (phase_ != Phase::kStopped || !confirmed_) return;
  if (std::exchange(lost_touch_, false) && uses_network())
    doubtful_until_ = clocks_.now + kAftermath;
  continue_ranks();
}

void Machine::release_ranks() {
  const Time held_until = held_until_.value_or(kNever);
  const bool early = clocks_.now < held_until;
  // A PMIx server finishes the fence of a world of one node by itself, so that can't be held.
  const bool has_fence = world_.local.size() < world_.size();
  if (early && (released_ || !policy_.starts_early || !has_fence || held_until == kNever)) return;
  if (!early) held_until_.reset();
  if (!std::exchange(released_, true)) started_ = clocks_.now;
  effects_.emplace_back(ReleaseRanks{early});
}

void Machine::on(Tick tick) {
  leased_until_ = tick.lease.until;
  job_held_ = tick.held;
  // The outage may be everybody's, and launchers that left would take the job's memory along.
  if (!tick.in_touch) stalled_for_ = {};
  if (follows_own_ && tick.lease.clear_at != kNever) tick.lease.clear_at = clocks_.now;
  // Each bound is true, and a later one may be longer for entries that come after this world.
  if (held_until_) held_until_ = std::min(*held_until_, tick.lease.clear_at);
  follow_lease();
  if (awaits_signal() && clocks_.now >= signal_due_) kill_ranks();
  // A node may be heard too late for a lease, but not too late to keep its slots.
  if (policy_.stall != Duration() && stalled_for_ >= policy_.stall)
    on(Unfit{fmt::format("its ranks have had no lease for {}", format_duration(policy_.stall))});
  if (phase_ == Phase::kDoubting && doubt_ && clocks_.now >= doubt_->until)
    return on(Unfit{doubt_->why});
  if (!finishing_ && phase_ < Phase::kOver && grace_.is_over(tick.grace)) end_grace();
  if (phase_ == Phase::kKilling && killed_for_ >= kTimeToDie) {
    effects_.emplace_back(
        Say{fmt::format("this node leaves the job: its ranks outlived SIGKILL by {}",
                        format_duration(kTimeToDie))});
    quit();
  }
}

// One of many worlds may have released a slot and got it back, in versions that never met. That
// slot has forgotten how its rank ended, so the others' word would stand for it.
bool Machine::has_same_members(const World& next) const {
  if (policy_.is_one_of_many && next.set.version.value > world_.set.version.value + 1) return false;
  return worlds_ > 0 && next.restarts == world_.restarts + 1 && next.shape == world_.shape;
}

// The program has run elsewhere, so if it can't start here, the fault is this node's.
bool Machine::is_newcomer() const { return !has_run_ && !in_first_world_; }

bool Machine::has_ranks() const { return phase_ >= Phase::kRunning && phase_ <= Phase::kKilling; }

bool Machine::is_spokesman() const {
  return !world_.in_place && !world_.local.empty() && world_.local[0].rank == 0;
}

void Machine::note(Ending ending, Duration ago) {
  ending.wall_time = clocks_.wall_time - ago;
  if (lost_files_ && ending.is_failure()) ending.kind = Kind::kServerLost;
  const Time then = std::max(clocks_.now - ago, Time());
  // Whatever happens in an outage, or just after it, may have happened because of that.
  if ((phase_ == Phase::kStopped && lost_touch_) || then < doubtful_until_ ||
      (uses_network() && then < unsettled_until_)) {
    if (!excused_ && (ending.is_failure() || ending.is_crash())) excused_ = ending;
    ending.kind = Kind::kOutOfTouch;
  }
  if (ending.order() < ending_.order()) ending_ = ending;
}

void Machine::fail(const Ending& ending, Duration ago) {
  // What a rank dies of after it has aborted is no news.
  if (spent_.contains(ending.rank) || winding_down_) return;
  if (ending.kind == Kind::kAborted || ending.kind == Kind::kDisconnected)
    spent_.insert(ending.rank);
  if (ending_.is_failure() && ending_.rank == ending.rank) return;
  note(ending, ago);
  // Other ranks may be saving their state. In place the rank's own death has ended the world.
  if (!may_answer_signal(ending) || world_.in_place || phase_ == Phase::kKilling)
    return kill_ranks();
  if (!signal_due_) signal_due_ = clocks_.now + policy_.signal_spread();
}

void Machine::arrive() {
  phase_ = Phase::kWaiting;
  effects_.emplace_back(Arrive{ending_});
}

void Machine::lose_touch() {
  if (phase_ != Phase::kRunning) return;
  lost_touch_ = true;
  stop_ranks();
}

void Machine::stop_ranks() {
  if (job_over_) return;  // no world can follow theirs
  phase_ = Phase::kStopped;
  confirmed_ = false;
  effects_.emplace_back(SignalRanks{SIGSTOP});
  effects_.emplace_back(Confirm{});
}

void Machine::continue_ranks() {
  phase_ = Phase::kRunning;
  effects_.emplace_back(SignalRanks{SIGCONT});
}

void Machine::kill_ranks() {
  signal_due_.reset();
  if (std::exchange(phase_, Phase::kKilling) == Phase::kKilling) return;
  killed_for_ = {};
  effects_.emplace_back(KillRanks{});
}

}  // namespace pset::launch
