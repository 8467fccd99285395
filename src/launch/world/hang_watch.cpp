#include "launch/world/hang_watch.hpp"

#include "launch/membership/async_calls.hpp"

namespace pset::launch {

Watchdog::Watchdog(const Plan& plan, const World& world, ProgressSigns& signs, Crew& crew,
                   Output& output, Time now)
    : plan_(plan),
      world_(world),
      signs_(signs),
      crew_(crew),
      output_(output),
      nodes_(world.ranks_by_node().size()),
      clock_(plan.watch.progress_limit, world.node_of(world.local[0].rank), nodes_),
      counted_(now) {
  signs_.begin(world);
  crew_.expect_warnings(world);
}

std::vector<RankFailed> Watchdog::serve(Time now, const SupervisorLink& daemon, bool held_up) {
  const WorldState& state = daemon.notice().state_of(plan_.set);
  crew_.warn(state);
  if (state.set != world_.set || !state.current) hooks_.clear();
  if (over_ || state.set != world_.set) return {};
  if (const auto answer = request_.take(); answer && !*answer) told_inspected_ = false;
  count_time(now, daemon, held_up);
  if (plan_.in_place && !state.current) return find_stuck(state);
  if (!state.hung && !state.restart_asked) {
    if (plan_.watch.progress_limit != Duration() && state.current) report(state);
    return {};
  }
  // A launcher that was slow to look finds the world ended by the others.
  if (!state.restart_asked && state.current && !inspect(now, state)) return {};
  hooks_.clear();
  if (!plan_.in_place) {
    over_ = true;
    const int cause = static_cast<int>(state.restart_cause);
    return {state.hung ? blame(now) : RankFailed{Ending::Kind::kRestarted, 0, 1 + cause}};
  }
  if (world_.is_local(0) && !request_.is_out())
    submit(request_, plan_.dir, {WorldNote{state.set, RestartAsked{kRestartAfterHang}}});
  return {};
}

void Watchdog::count_time(Time now, const SupervisorLink& daemon, bool held_up) {
  const supervision::Notice& notice = daemon.notice();
  const WorldState& state = notice.state_of(plan_.set);
  held_up = held_up || daemon.out_of_touch_for() != Duration();
  const Duration elapsed = now - std::exchange(counted_, now);
  const uint64_t bytes = output_.bytes_read();
  const bool awaits_reader = std::exchange(output_bytes_, bytes) == bytes && output_.is_busy();
  const bool slept = elapsed > plan_.policy.longest_nap();
  // Had the other nodes run through a longer sleep of ours, they would have replaced us.
  const Duration counted = slept ? std::min(elapsed, plan_.frozen_limit) : elapsed;
  const bool could_run = !held_up && !awaits_reader && !slept;
  if (!notice.held && !notice.ended) {
    clock_.pass(counted, could_run);
    if (could_run && !state.current) awaited_for_ += counted;
  }
  if (plan_.in_place && !state.current && has_transfer_moved()) awaited_for_ = {};
  if (signs_.take(now, output_, /*may_lack_watcher=*/state.lacks_nodes)) {
    clock_.note_own_progress();
    if (!state.restart_asked) awaited_for_ = {};
    has_progressed_ = has_progressed_ || !held_up;
  }
  if (std::exchange(reports_, state.reports) < state.reports)
    clock_.note_report({.quiet = state.quiet, .paused = state.paused});
}

bool Watchdog::has_transfer_moved() {
  uint64_t marks = 0;
  for (const LocalRank& rank : world_.local) {
    const size_t position = position_of(rank);
    if (signs_.is_at_work(position)) marks += plan_.board->ranks[position].rebuilds;
  }
  return std::exchange(transfer_marks_, marks) < marks;
}

void Watchdog::report(const WorldState& state) {
  if (request_.is_out()) return;
  // Rank 0's launcher declares a hang, unless it may be among the finished ones that are lost.
  if (clock_.is_past_limit() && (world_.is_local(0) || state.lacks_nodes)) {
    submit(request_, plan_.dir,
           {WorldNote{state.set, HangSeen{reports_, plan_.watch.progress_limit}}});
    return;
  }
  ProgressSeen seen = clock_.report();
  seen.first = has_progressed_ && world_.is_local(0) && !std::exchange(told_first_, true);
  if (seen.first || clock_.owes_report()) submit(request_, plan_.dir, {WorldNote{state.set, seen}});
}

bool Watchdog::inspect(Time now, const WorldState& state) {
  if (plan_.watch.on_hang.empty()) return true;
  if (!inspected_by_) {
    inspected_by_ = now + plan_.watch.command_limit + plan_.policy.longest_nap();
    start_hooks();
  }
  std::erase_if(hooks_, [&](Hook& hook) {
    const std::optional<Result<>> outcome = hook.outcome(now);
    if (outcome && !*outcome) output_.say("the --on-hang command " + outcome->error().message);
    return outcome.has_value();
  });
  if (hooks_.empty() && !request_.is_out() && !std::exchange(told_inspected_, true))
    submit(request_, plan_.dir, {WorldNote{state.set, HangInspected{}}});
  return state.inspected.count() >= nodes_ || now >= inspected_by_;
}

void Watchdog::start_hooks() {
  for (const LocalRank& rank : world_.local) {
    const pid_t program = crew_.program_of(position_of(rank));
    if (program == 0) continue;
    hooks_.emplace_back(plan_.watch.on_hang,
                        Variables{{"PSET_DIR", plan_.dir},
                                  {"PSET_PID", std::to_string(program)},
                                  {"PSET_SET", world_.set.name},
                                  {"PSET_RESTARTS", std::to_string(world_.restarts)},
                                  {"PSET_WORLD_RANK", std::to_string(rank.rank)}},
                        output_.errors_of(rank.slot), plan_.watch.command_limit);
  }
}

RankFailed Watchdog::blame(Time now) const {
  const std::optional<ProgressSigns::LastCall> first = signs_.first_to_stop();
  if (!first) return {Ending::Kind::kHung, 0, Ending::kHungStatus};
  return {Ending::Kind::kStoppedFirst, world_.local[first->position].rank, Ending::kHungStatus,
          now - first->time};
}

// After a fault, a rank may still have a whole step to compute before it calls MPI.
std::vector<RankFailed> Watchdog::find_stuck(const WorldState& state) {
  const Duration limit = state.restart_asked ? plan_.frozen_limit : plan_.watch.progress_limit;
  over_ = limit != Duration() && awaited_for_ >= limit + HangClock::kMargin;
  std::vector<RankFailed> stuck;
  for (const LocalRank& rank : world_.local) {
    if (over_ && signs_.is_at_work(position_of(rank)))
      stuck.push_back({Ending::Kind::kStuck, rank.slot, Ending::kHungStatus});
  }
  return stuck;
}

size_t Watchdog::position_of(const LocalRank& rank) const {
  return plan_.in_place ? rank.slot : &rank - world_.local.data();
}

}  // namespace pset::launch
