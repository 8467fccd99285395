#include "launch/watchdog.hpp"

#include <span>

#include "launch/submit.hpp"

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
}

std::optional<RankFailed> Watchdog::serve(Time now, const SupervisorLink& daemon, bool held_up) {
  const WorldState& state = daemon.notice().world;
  if (over_ || state.set != world_.set) return std::nullopt;
  if (const auto answer = request_.take(); answer && !*answer) told_inspected_ = false;
  pass_on_signals(state);
  // A launcher that was slow to look finds the world ended by the others.
  over_ = state.restart_asked || (state.hung && (!state.current || inspect(now, state)));
  if (over_) {
    hooks_.clear();
    return state.hung ? blame(now) : RankFailed{Ending::Kind::kRestarted};
  }
  if (plan_.watch.progress_limit != Duration() && state.current && !state.hung) {
    count_time(now, daemon.notice(), held_up || daemon.out_of_touch_for() != Duration());
    report(state);
  }
  return std::nullopt;
}

void Watchdog::pass_on_signals(const WorldState& state) {
  // A daemon that has restarted may be behind the last.
  if (state.signal_count <= signals_) return;
  const uint64_t fresh = state.signal_count - std::exchange(signals_, state.signal_count);
  for (const SignalAsked& asked :
       std::span(state.signals).last(std::min(fresh, state.signals.size())))
    crew_.warn(asked.signal, asked.set);
}

void Watchdog::count_time(Time now, const supervision::Notice& notice, bool held_up) {
  const Duration elapsed = now - std::exchange(counted_, now);
  const uint64_t bytes = output_.bytes_read();
  const bool awaits_reader = std::exchange(output_bytes_, bytes) == bytes && output_.is_busy();
  const bool slept = elapsed > plan_.policy.longest_nap();
  // Had the other nodes run through a longer sleep of ours, they would have replaced us.
  const Duration counted = slept ? std::min(elapsed, plan_.frozen_limit) : elapsed;
  if (!notice.held && !notice.ended) clock_.pass(counted, !held_up && !awaits_reader && !slept);
  if (signs_.take(now, output_)) {
    clock_.note_own_progress();
    has_progressed_ = has_progressed_ || !held_up;
  }
  if (std::exchange(reports_, notice.world.reports) < notice.world.reports)
    clock_.note_report(notice.world.quiet);
}

void Watchdog::report(const WorldState& state) {
  if (request_.is_out()) return;
  if (clock_.is_past_limit() && world_.is_local(0)) {
    submit(request_, plan_.dir,
           {WorldNote{state.set, HangSeen{reports_, plan_.watch.progress_limit}}});
  } else if (has_progressed_ && world_.is_local(0) && !std::exchange(told_first_, true)) {
    submit(request_, plan_.dir, {WorldNote{state.set, ProgressSeen{clock_.quiet(), true}}});
  } else if (clock_.owes_report()) {
    submit(request_, plan_.dir, {WorldNote{state.set, ProgressSeen{clock_.quiet()}}});
  }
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
  for (size_t position = 0; position < world_.local.size(); ++position) {
    const pid_t program = crew_.program_of(position);
    if (program == 0) continue;
    const LocalRank& rank = world_.local[position];
    hooks_.emplace_back(plan_.watch.on_hang,
                        Variables{{"PSET_DIR", plan_.dir},
                                  {"PSET_PID", std::to_string(program)},
                                  {"PSET_RESTARTS", std::to_string(world_.restarts)},
                                  {"PSET_WORLD_RANK", std::to_string(rank.rank)}},
                        output_.errors_of(rank.slot), plan_.watch.command_limit);
  }
}

RankFailed Watchdog::blame(Time now) const {
  const std::optional<ProgressSigns::LastCall> first = signs_.first_to_stop();
  if (!first) return {Ending::Kind::kHung, 0, kHungStatus};
  return {Ending::Kind::kStoppedFirst, world_.local[first->position].rank, kHungStatus,
          now - first->time};
}

}  // namespace pset::launch
