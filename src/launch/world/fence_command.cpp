#include "launch/world/fence_command.hpp"

#include "base/duration.hpp"
#include "launch/membership/async_calls.hpp"

namespace pset::launch {

constexpr Duration kRetryPause = std::chrono::seconds(1);
constexpr Duration kLongestStep = std::chrono::milliseconds(500);
// A node gets so many process timeouts for its report. Large ranks take seconds to die.
constexpr int kTimeoutsToReport = 2;

FenceCommand::FenceCommand(const Plan& plan, Output& output, SupervisorLink& daemon)
    : plan_(plan), output_(output), daemon_(daemon) {
  // In a job of many worlds, any name stands for all of them.
  if (!plan.watch.fence_command.empty()) daemon.offer_to_fence(plan.many_worlds ? "*" : plan.set);
}

// A command that is under way is left to finish, whatever the log has come to say. Its entry covers
// only the nodes that it was given, so any later loss gets a command of its own.
std::optional<End> FenceCommand::serve(Time now) {
  Due due = find_due(now);
  if (command_) {
    const std::optional<Result<>> outcome = command_->outcome(now);
    if (!outcome) return std::nullopt;
    command_.reset();
    if (!*outcome) return note_failure(now, outcome->error().message);
    has_succeeded_ = owes_entry_ = true;
    failing_since_ = kNever;
  }
  if (owes_entry_) log_success(now);
  // An outdated notice may name hosts that have long been fenced, and are at work again.
  if (due.hosts.empty() || !daemon_.notice().in_touch) {
    failing_since_ = kNever;
  } else if (daemon_.is_current() && !owes_entry_ && now >= paused_until_ &&
             !(has_succeeded_ && due.nodes == covered_.nodes)) {
    due.is_announced ? start(std::move(due)) : announce(now, due.nodes);
  }
  return std::nullopt;
}

FenceCommand::Due FenceCommand::find_due(Time now) {
  const Duration step = std::min(now - std::min(now, std::exchange(served_, now)), kLongestStep);
  const supervision::Notice& notice = daemon_.notice();
  auto before = std::exchange(waited_, {});
  Due due;
  for (const auto& [name, unfenced] : notice.fence.hosts) {
    const std::pair key(unfenced.node, unfenced.first);
    const Duration waited = waited_[key] = notice.in_touch ? before[key] + step : Duration();
    const bool is_overdue = waited >= kTimeoutsToReport * plan_.frozen_limit;
    if (!unfenced.is_lost && !unfenced.is_being_fenced && !is_overdue) continue;
    due.is_announced = due.is_announced && unfenced.is_being_fenced;
    due.nodes.nodes.set(unfenced.node);
    due.nodes.through = std::max(due.nodes.through, unfenced.last);
    due.hosts += (due.hosts.empty() ? "" : " ") + name;
  }
  return due;
}

void FenceCommand::announce(Time now, NodesFenced nodes) {
  std::ignore = announcement_.take();
  if (announcement_.is_out() || now < announce_at_) return;
  announce_at_ = now + kRetryPause / 10;
  nodes.how = NodesFenced::How::kBegun;
  submit(announcement_, plan_.dir, {nodes});
}

void FenceCommand::start(Due due) {
  has_succeeded_ = false;
  if (due.nodes != covered_.nodes) {
    covered_ = std::move(due);
    last_failure_.clear();
    output_.say("new ranks wait for --fence-command to fence " + covered_.hosts);
  }
  command_.emplace(plan_.watch.fence_command,
                   Variables{{"PSET_DIR", plan_.dir}, {"PSET_LOST_HOSTS", covered_.hosts}},
                   output_.errors_of(0), plan_.watch.command_limit);
}

std::optional<End> FenceCommand::note_failure(Time now, const std::string& how) {
  paused_until_ = now + kRetryPause;
  failing_since_ = std::min(failing_since_, now);
  if (std::exchange(last_failure_, how) != how)
    output_.say(fmt::format("--fence-command {}, and is tried again", how));
  const Duration limit = plan_.policy.stall;
  if (limit == Duration() || now - failing_since_ < limit) return std::nullopt;
  return End{1, fmt::format("--fence-command has kept failing for {}: it last {}",
                            format_duration(limit), how)};
}

void FenceCommand::log_success(Time now) {
  if (const std::optional<Result<>> answer = request_.take()) {
    owes_entry_ = !*answer;
    if (owes_entry_) paused_until_ = now + kRetryPause / 10;
  }
  if (owes_entry_ && !request_.is_out() && now >= paused_until_)
    submit(request_, plan_.dir, {covered_.nodes});
}

}  // namespace pset::launch
