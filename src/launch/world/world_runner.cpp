#include "launch/world/world_runner.hpp"

#include "base/overloaded.hpp"
#include "directory/job_status.hpp"
#include "launch/environment/root_port.hpp"
#include "launch/membership/block_member.hpp"
#include "launch/membership/world_slots.hpp"

namespace pset::launch {
namespace {

// No bell rings when output has been written.
constexpr Duration kOutputLookInterval = std::chrono::milliseconds(5);

bool is_failure_of_a_rank(const Event& event) {
  const auto* exited = std::get_if<RankExited>(&event);
  const auto* failed = std::get_if<RankFailed>(&event);
  return (exited && exited->status != 0) || (failed && failed->kind != Ending::Kind::kUnfinalized);
}

}  // namespace

Result<std::unique_ptr<WorldRunner>> WorldRunner::open(Plan plan, const NodeServices& node,
                                                       Output& output) {
  auto own_plan = std::make_unique<Plan>(std::move(plan));
  return ProgressSigns::open(*own_plan).map([&](ProgressSigns&& signs) {
    return std::make_unique<WorldRunner>(std::move(own_plan), std::move(signs), node, output);
  });
}

WorldRunner::WorldRunner(std::unique_ptr<Plan> plan, ProgressSigns signs, const NodeServices& node,
                         Output& output)
    : own_plan_(std::move(plan)), signs_(std::move(signs)), node_(node), output_(output) {
  if (plan_.in_place) {
    membership_ =
        std::make_unique<InPlace>(plan_, node.job, events_, output_, supervision_,
                                  node.pool.ledger(), [this] { return !leavers_.empty(); });
  } else {
    membership_ = std::make_unique<WorldSlots>(plan_, node.job, node.pool, events_);
  }
}

void WorldRunner::gather(Time start_until) {
  if (step_ != Step::kRunning) return;
  if (supervision_.owes_output() && output_.is_drained()) supervision_.owe_output(false);
  // Before we look for its loss.
  const bool is_output_written = (finish_ || early_finish_.has_finished()) && output_.is_saved();
  // Ranks that have left the job are no members, and this node still has their last files.
  if (plan_.in_place && supervision_.stake() == Stake::kResults) stake_on_flush(Stake::kRanks);
  if (std::string why = output_.loss(); !why.empty())
    supervision_.note_loss({kResultsLost, std::move(why)});
  if (finish_) finish_when_written(is_output_written);
  follow_other_nodes(is_output_written);
  end_world_when_settled();
  membership_->serve(current_time());
  if (plan_.many_worlds) follow_own_end();
  if (step_ != Step::kRunning) return;
  const bool may_be_held =
      supervision_.notice().held || supervision_.out_of_touch_for() != Duration();
  crew_.serve(current_time(), start_until, may_be_held);
  end_watch_.serve(current_time(), machine_.is_overdue() || wind_down_.is_overdue());
  leavers_.serve(current_time());
  if (plan_.in_place) {
    follow_rebuilds();
    wind_down_in_place();
    let_ranks_go();
  }
  gate_.serve(current_time());
  gate_.note_slow_start(current_time(), crew_.start_delay());
  serve_watchdog();
  look_for_locks(current_time());
}

// These go before the failures that they may explain.
void WorldRunner::note_flap() { events_.emplace_front(Flapped{}); }

void WorldRunner::await_port(bool awaits) {
  awaits_port_ = awaits;
  if (awaits && step_ == Step::kRunning) note_flap();
}

void WorldRunner::note_damage(Scratch::Damage damage) {
  crew_.note_damage(damage);
  events_.emplace_front(FilesRemoved{});
}

bool WorldRunner::decide(bool held) {
  if (step_ != Step::kRunning) {
    serve_exit();
    return false;
  }
  Lease lease = membership_->lease();
  if (is_last_attempt_) lease.until = kNever;
  gate_.note_lease(current_time(), lease.until, supervision_);
  events_.emplace_back(Tick{lease, held, supervision_.notice().in_touch, end_watch_.grace_facts()});
  bool acted = false;
  for (; !events_.empty() && step_ == Step::kRunning; events_.pop_front()) {
    complete(events_.front());
    const Time now = current_time();
    const Clocks clocks{now, now.time_since_epoch() + supervision_.notice().clock_offset};
    for (Event& event : membership_->interpret(std::move(events_.front()))) {
      for (const Effect& effect : machine_.step(clocks, std::move(event))) {
        carry_out(effect);
        acted = true;
      }
    }
  }
  crew_.run_until(lease.until);
  return acted;
}

void WorldRunner::tidy() {
  if (step_ != Step::kRunning) return;
  if (!early_finish_.outlives_versions()) crew_.note_latest_world(membership_->latest_world());
  crew_.tidy();
}

Duration WorldRunner::watch(Poller& poller) {
  leavers_.watch(poller);
  joint_exit_.watch(poller);
  if (step_ != Step::kRunning) return kTickInterval;
  poller.add(gate_.descriptor(), [] {});
  crew_.watch(poller);
  const Time now = current_time();
  if (!events_.empty()) return {};
  return std::min({machine_.deadline() - now, crew_.longest_wait(now),
                   finish_ ? kOutputLookInterval : kTickInterval});
}

void WorldRunner::pass_signal_on(int signal, Time sent_to_all) {
  leavers_.signal(signal, sent_to_all);
  if (owed_to_crew_.erase(signal) > 0 && step_ == Step::kRunning)
    crew_.signal(signal, membership_->latest_world(), sent_to_all);
}

bool WorldRunner::is_service() const {
  const supervision::WorldNews* news = supervision_.notice().find(plan_.set);
  return news != nullptr && news->terms.service;
}

const World& WorldRunner::last_world() const {
  return plan_.in_place ? rebuilt_ : machine_.world();
}

bool WorldRunner::is_over(const SetName& world) const {
  const WorldState& state = logged();
  return state.set == world ? !state.current : state.set.version > world.version;
}

void WorldRunner::follow_other_nodes(bool is_output_written) {
  const Time now = current_time();
  const bool is_safe = is_output_written && !(crew_.keeper() && crew_.keeper()->unsettled());
  early_finish_.serve(now, is_safe);
  supervision_.send();
  membership_->outlive_versions(early_finish_.outlives_versions());
  if (early_finish_.is_dispensable()) joint_exit_.keep_signal_here();
  if (!plan_.in_place && joint_exit_.serve(now, machine_.world(), logged()))
    events_.emplace_back(WindDown{is_sigterm_ignored()});
  if (peer_waits_.serve(now)) events_.emplace_back(PeersGone{});
}

// To its Machine, a declared world's end is like the job's.
void WorldRunner::follow_own_end() {
  if (has_ended_ && is_service() && supervision_.notice().stops_services)
    events_.emplace_back(NotNeeded{});
  if (has_ended_ || node_.job.is_over()) return;
  const supervision::WorldNews* news = supervision_.notice().find(plan_.set);
  if (news != nullptr && news->end) {
    const End& end = *news->end;
    const World& world = machine_.world();
    if (end.status != 0 && world.is_local(0))
      output_.say(fmt::format("the world has ended with status {}: {}", end.status, end.reason));
    is_last_attempt_ = logged().set == world.set;
    quits_alone_ = true;
    events_.emplace_back(JobEnded{end.status, end.reason, is_last_attempt_});
  } else if (!machine_.has_ranks() && events_.empty() && membership_->has_moved_on()) {
    quits_alone_ = true;
    begin_exit({});
  }
}

// A job's status waits for every launcher's report, but a declared world's is final at once. So
// the meeting must know of all that would keep it from being 0.
void WorldRunner::arrive(Ending ending) {
  gate_.cancel();
  if (plan_.many_worlds && ending.kind == Ending::Kind::kFinished) {
    finish_ = ending;
  } else {
    early_finish_.arrive(current_time(), ending, !crew_.doubt().empty(), *membership_);
  }
}

void WorldRunner::finish_when_written(bool is_written) {
  const Time now = current_time();
  const bool hangs = !is_written && gate_.does_output_hang(now);
  // A slow reader must not hold up the world's repair.
  if (!is_written && !hangs && !is_over(machine_.world().set)) return;
  const std::optional<End> judged = judge_last_seal();
  if (!judged) return;
  const End& seal = *judged;
  if (seal.status != 0) output_.say(seal.reason);
  if (hangs) output_.note_loss("a write to its file hangs");
  if (!crew_.doubt().empty()) output_.say(crew_.doubt());
  Ending ending = std::exchange(finish_, std::nullopt).value_or(Ending());
  if (!crew_.doubt().empty() || !output_.loss().empty() || seal.status != 0) {
    ending.rank = machine_.world().local[0].rank;
    ending.status = kResultsLost;
  }
  early_finish_.arrive(now, ending, ending.status != 0, *membership_);
}

// The wait ends with the commit, or when another node has finished without that seal.
std::optional<End> WorldRunner::judge_last_seal() {
  Keeper* keeper = plan_.flush ? crew_.keeper() : nullptr;
  if (keeper == nullptr || is_over(machine_.world().set)) return End();
  return keeper->is_settling(supervision_) ? std::nullopt : std::optional(keeper->amend({}));
}

// The job's status waits for every node that has a stake, and so for its part in the last flush.
void WorldRunner::stake_on_flush(Stake least) {
  if (plan_.flush) supervision_.set_least_stake(least);
}

// The end would close the log to the last seal's commit. A launcher that has nothing to settle ends
// the world for all: either it has seen the commit, or one of its ranks has not sealed.
void WorldRunner::end_world_when_settled() {
  if (!due_end_) return;
  Keeper* keeper = crew_.keeper();
  if (keeper && keeper->unsettled() && !is_over(last_world().set)) {
    if (current_time() < due_end_->second) return;
    keeper->end();
  }
  membership_->end_world(keeper && plan_.many_worlds ? keeper->amend(due_end_->first)
                                                     : due_end_->first);
  due_end_.reset();
}

// In place the ranks are the members, so they must outlast the others' last commit themselves.
void WorldRunner::let_ranks_go() {
  RankBoard& board = *plan_.board;
  if (!board.is_leaving || board.may_go) return;
  if (!is_over(rebuilt_.set) && !supervision_.notice().ended) {
    if (may_ranks_be_saving(plan_)) return;
    joint_exit_.note_ranks_gone();
    const Keeper* keeper = crew_.keeper();
    if (may_others_be_saving() || (keeper && keeper->unsettled())) return;
  }
  board.may_go = true;
}

void WorldRunner::wind_down_in_place() {
  const WorldState& state = logged();
  Keeper* keeper = crew_.keeper();
  // Ranks that wait for their checkpoint have nothing to save, and the restore needs its fence.
  const bool is_restoring = keeper && keeper->is_restoring() && state.current;
  if (!is_restoring && joint_exit_.serve(current_time(), rebuilt_, state) && keeper)
    keeper->leave_fence();
  const bool is_asked = state.set == rebuilt_.set && state.current && state.is_winding_down();
  if (wind_down_.serve(current_time(), {.world = is_asked ? state.set.version : Version(),
                                        .has_job_ended = supervision_.notice().ended.has_value(),
                                        .commits = membership_->commits(),
                                        .grace = end_watch_.grace_facts()})) {
    joint_exit_.note_ranks_gone();
  }
}

void WorldRunner::look_for_locks(Time now) {
  if (!machine_.must_free_locks() || now < look_for_locks_at_) return;
  look_for_locks_at_ = now + plan_.frozen_limit;
  if (const auto file = crew_.locked_file()) events_.emplace_back(LockHeld{*file});
}

void WorldRunner::follow_rebuilds() {
  Keeper* keeper = crew_.keeper();
  if (std::optional<World> world = membership_->take_rebuilt_world()) {
    rebuilt_ = *std::move(world);
    watch_over(rebuilt_);
    gate_.note_world(rebuilt_.set);
    if (!plan_.board->is_leaving) joint_exit_.begin();
    end_watch_.begin(current_time(), rebuilt_.set);
    if (const Result<> begun = keeper ? keeper->begin(rebuilt_) : Result<>(); !begun)
      events_.emplace_back(Unfit{begun.error().message});
  }
  if (keeper && is_over(rebuilt_.set)) keeper->end();
}

void WorldRunner::watch_over(const World& world) {
  watchdog_.reset();
  speed_watch_.reset();
  if (world.in_place) return;
  watchdog_.emplace(plan_, world, signs_, crew_, output_, current_time());
  speed_watch_.emplace(plan_, world, crew_, current_time());
}

void WorldRunner::serve_watchdog() {
  if (!watchdog_) return;
  const Keeper* keeper = crew_.keeper();
  const bool held_up = machine_.holds_up_ranks() || crew_.start_delay() != Duration() ||
                       (awaits_fence_ && plan_.in_place) ||
                       (keeper && keeper->is_restoring() && logged().current);
  speed_watch_->serve(current_time(), supervision_, held_up);
  // Its age is counted from now, and the log had it before any version that it led to.
  for (const RankFailed& end : watchdog_->serve(current_time(), supervision_, held_up))
    events_.emplace_front(end);
}

// Ranks of the MPI library start all the same, and wait for the fence in their rebuild.
void WorldRunner::hold_back_new_ranks(Lease& lease) {
  awaits_fence_ = node_.fence_command.holds_up_ranks(lease);
  if (!gate_.is_open() || awaits_port_ || (awaits_fence_ && !plan_.in_place))
    lease.clear_at = kNever;
}

// Notes what the event means for the runner, and adds what only the runner knows.
void WorldRunner::complete(Event& event) {
  if (std::holds_alternative<JobEnded>(event)) has_ended_ = true;
  if (is_failure_of_a_rank(event)) were_ranks_cut_short_ = true;
  if (auto* signalled = std::get_if<Signalled>(&event); signalled && !has_ended_)
    complete(*signalled);
  if (auto* met = std::get_if<Met>(&event)) met->follows_warning = end_watch_.was_warned();
  const HandedCrashes& handed = logged().handed;
  if (auto* met = std::get_if<Met>(&event); met && met->world.restarts == handed.restarts) {
    met->crashes = handed.crashes;
    met->follows_swap = handed.restarts > 0;
  }
  // Here, since a Met that is ahead of it in the queue shuts the gate.
  if (auto* tick = std::get_if<Tick>(&event)) hold_back_new_ranks(tick->lease);
  if (auto* gone = std::get_if<RanksGone>(&event)) {
    gone->lacked_port = was_port_taken_ || has_root_port_a_listener(machine_.world());
    joint_exit_.note_ranks_gone();
  }
}

void WorldRunner::complete(Signalled& signalled) {
  if (is_warning(signalled.signal)) end_watch_.note_warning(signalled.signal);
  if (!signalled.asks_to_leave()) return;
  if (plan_.in_place && signalled.signal == SIGTERM) plan_.board->is_leaving = true;
  signalled.is_ignored = signalled.signal == SIGTERM && is_sigterm_ignored();
  // Ranks that take the signal die, so their successors need a checkpoint and their places.
  if (plan_.in_place &&
      ((!crew_.keeper() && membership_->commits() == 0) || membership_->may_shrink()))
    joint_exit_.keep_signal_here();
  if (Keeper* keeper = crew_.keeper()) keeper->leave_fence();
  joint_exit_.note_signal(current_time(), signalled.signal, last_world());
  end_watch_.note_signal(current_time());
}

// A scheduler may have signalled the ranks a little earlier than their launcher.
bool WorldRunner::is_sigterm_ignored() const {
  return crew_.ignore_sigterm(current_time() - kEchoTime);
}

void WorldRunner::carry_out(const Effect& effect) {
  std::visit(Overloaded{
                 [&](const StartRanks& start) { start_ranks(start); },
                 [&](ReleaseRanks ranks) { crew_.release(ranks); },
                 [&](SignalRanks ranks) {
                   if (node_.bystander.is_open(ranks.signal)) {
                     owed_to_crew_.insert(ranks.signal);
                   } else {
                     crew_.signal(ranks.signal, membership_->latest_world());
                   }
                 },
                 [&](KillRanks) { kill_ranks(current_time()); },
                 [&](const Arrive& arrival) { arrive(arrival.ending); },
                 [&](Confirm) { membership_->confirm(); },
                 [&](const GiveWay& how) { gate_.step_aside(machine_.world(), how); },
                 [&](Linger) {
                   // Ranks that have had a signal have not finished, whatever they exit with.
                   were_ranks_cut_short_ = true;
                   membership_->linger();
                 },
                 [&](const EndJob& job) {
                   due_end_ = {job.end, current_time() + plan_.policy.signalled_grace()};
                 },
                 [&](const Say& say) { output_.say(say.text); },
                 [&](Quit quit) { begin_exit(quit); },
             },
             effect);
}

void WorldRunner::start_ranks(const StartRanks& start) {
  // The job does not wait for a member that it loses. New blocks are spares.
  if (supervision_.owes_output() && !plan_.in_place) {
    output_.note_loss("a write to its file hangs");
    supervision_.owe_output(false);
  }
  stake_on_flush(Stake::kMembers);
  were_ranks_cut_short_ = false;
  early_finish_.begin();
  was_port_taken_ = is_root_port_taken(machine_.world());
  if (!plan_.in_place) supervision_.set_stake(Stake::kMembers);
  watch_over(machine_.world());
  joint_exit_.begin();
  gate_.begin(machine_.world(), start, current_time());
  crew_.start(machine_.world(), membership_->world_file(), start.last_status);
  if (plan_.in_place) return;
  end_watch_.begin(current_time(), machine_.world().set);
  for (const auto& [warning, attempt] : crew_.warnings()) end_watch_.note_warning(warning);
}

void WorldRunner::kill_ranks(Time now) {
  were_ranks_cut_short_ = true;
  // The job would not wait for a node that it has replaced.
  const bool hangs = gate_.does_output_hang(now);
  if (hangs && plan_.many_worlds) {
    output_.note_loss("a write to its file hangs");
  } else if (hangs) {
    supervision_.owe_output(true);
    supervision_.send();
  }
  crew_.kill(now, membership_->spare_leavers());
}

}  // namespace pset::launch
