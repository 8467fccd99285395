#include "launch/world/start_checks.hpp"

#include "base/duration.hpp"
#include "launch/membership/async_calls.hpp"

namespace pset::launch {

using Scope = Unfit::Scope;

constexpr Duration kTimeForRoom = std::chrono::seconds(6);
// Process timeouts. Thousands of nodes may be opening the program on one file server.
constexpr int kTimeoutsToStart = 4;

static bool has_empty_node(const std::filesystem::path& dir) {
  const Result<admin::Status> status = admin::call(dir, admin::GetStatus{.roster = true});
  return !status || std::ranges::any_of(status->roster, [](const admin::Seat& seat) {
    return !seat.retired && seat.processes == 0;
  });
}

void Gate::begin(const World& world, const StartRanks& start, Time now) {
  cancel();
  step_ = Step::kPause;
  paused_until_ = now + start.pause;
  spares_due_ = std::min(spares_due_, now + plan_.frozen_limit);
  swap_ = {world.set, start.suspicion, start.crashes};
  serve(now);
}

// A newcomer that has failed too would leave during a wait for spares. The first world has none.
void Gate::step_aside(const World& world, const GiveWay& how) {
  if (world.restarts != 0) spares_due_ = {};
  step_ = Step::kAside;
  swap_ = {world.set, how.reason, how.crashes};
}

void Gate::cancel() {
  step_ = Step::kShut;
  check_.reset();
  request_ = {};
  giving_way_ = {};
  give_way_at_ = {};
  told_of_ = {};
  without_room_ = {};
}

void Gate::serve(Time now) {
  const Duration elapsed = timer_.lap(now);
  if (step_ == Step::kRoom) without_room_ += elapsed;
  if (step_ == Step::kPause && now >= paused_until_) step_ = Step::kRoom;
  if (step_ == Step::kRoom) await_room(now);
  if (step_ == Step::kCheck) check_health(now);
  // It does not leave, since all nodes may be waiting for the same file server.
  if (does_output_hang(now))
    give_way(now, "their output's file", "a write of its output hangs", Scope::kWorld);
  const bool asks = step_ == Step::kSwap || step_ == Step::kAside;
  if (asks && now >= paused_until_ && swap_.world.version != Version()) swap(now);
}

bool Gate::does_output_hang(Time now) {
  return plan_.policy.stall != Duration() && output_.hung_for(now) >= plan_.policy.stall;
}

// Ranks would crash at once, and a launcher that left would take its checkpoints in memory along.
// Without a spare they start all the same, since it may be they who must make the room.
void Gate::await_room(Time now) {
  if (!scratch_.lacks_room()) step_ = Step::kCheck;
  if (step_ != Step::kRoom) return;
  const std::optional<Result<>> answer = giving_way_.take();
  if (answer && !*answer && answer->error().status == PSET_CONFLICT && scratch_.has_all_files()) {
    output_.say("this node stays, with a full /dev/shm: " + answer->error().message);
    step_ = Step::kCheck;
    return;
  }
  constexpr std::string_view kReason = "its /dev/shm is full";
  if (without_room_ >= kTimeForRoom) give_way(now, "room in /dev/shm", kReason, Scope::kNode);
  leave_after_stall(without_room_, kReason, Scope::kNode);
}

void Gate::note_slow_start(Time now, Duration time) {
  constexpr std::string_view kReason = "its ranks' start hangs";
  if (time >= kTimeoutsToStart * plan_.frozen_limit)
    give_way(now, "their program or input", kReason, Scope::kWorld);
  leave_after_stall(time, kReason, Scope::kWorld);
}

// Each step takes a new answer, since a stopped daemon's last word may be that it is in touch.
void Gate::note_lease(Time now, Time until, SupervisorLink& daemon) {
  const Duration step = plan_.frozen_limit / 8;
  if (step_ == Step::kShut || now < until || daemon.notice().held || !daemon.notice().in_touch) {
    unleased_for_ = {};
  } else if (daemon.is_current() && now >= asked_at_ + step) {
    asked_at_ = now;
    daemon.ask();
    unleased_for_ += step;
    if (unleased_for_ > plan_.frozen_limit)
      give_way(now, "a lease", "it is heard, but too late for a lease", Scope::kNode);
  }
}

void Gate::give_way(Time now, std::string_view awaited, std::string_view reason, Scope scope) {
  if (step_ == Step::kShut || now < give_way_at_) return;
  give_way_at_ = now + kTimeForRoom;
  if (std::exchange(told_of_, awaited) != awaited)
    output_.say(fmt::format("this node's ranks wait for {}, or for a spare in its place", awaited));
  submit(giving_way_, plan_.dir,
         {Swap{swap_.world, std::string(reason), {}, scope == Scope::kNode}});
}

void Gate::leave_after_stall(Duration waited, std::string_view reason, Scope scope) {
  const Duration limit = plan_.policy.stall;
  if (limit != Duration() && waited >= limit)
    events_.emplace_back(
        Unfit{fmt::format("{}, even after {}", reason, format_duration(limit)), 1, scope});
}

void Gate::check_health(Time now) {
  if (const std::string& command = plan_.watch.health_check; !command.empty()) {
    if (!check_) {
      check_.emplace(command, Variables{{"PSET_DIR", plan_.dir}}, output_.errors_of(0),
                     plan_.watch.command_limit);
    }
    const std::optional<Result<>> outcome = check_->outcome(now);
    if (!outcome) return;
    if (!*outcome) swap_.reason = "its health check " + outcome->error().message;
    swap_.of_node = !*outcome;
  }
  step_ = swap_.reason.empty() ? Step::kOpen : Step::kSwap;
  if (step_ == Step::kSwap) output_.say("this node asks to be swapped, since " + swap_.reason);
}

void Gate::swap(Time now) {
  if (!request_.is_out()) {
    return request_.start([dir = plan_.dir, request = admin::Submit{swap_}] {
      const bool was_empty = has_empty_node(dir);
      return SwapAnswer{admin::call(dir, request).map([](const auto&) {}), was_empty};
    });
  }
  const std::optional<SwapAnswer> answer = request_.take();
  if (!answer) return;
  const Result<>& swapped = answer->swapped;
  if (swapped) {
    step_ = Step::kShut;
  } else if (swapped.error().status != PSET_CONFLICT ||
             (answer->has_empty_node && now < spares_due_)) {
    paused_until_ = now + std::chrono::seconds(1);
  } else if (step_ == Step::kAside) {
    events_.emplace_back(MustStay{});
    step_ = Step::kShut;
  } else {
    output_.say("this node stays: " + swapped.error().message);
    step_ = Step::kOpen;
  }
}

}  // namespace pset::launch
