#include "launch/world/fence_command.hpp"

#include <fmt/ranges.h>

#include "base/duration.hpp"
#include "launch/membership/async_calls.hpp"

namespace pset::launch {

constexpr Duration kRetryPause = std::chrono::seconds(1);

FenceCommand::FenceCommand(const Plan& plan, Output& output, SupervisorLink& daemon)
    : plan_(plan), output_(output), daemon_(daemon) {
  // In a job of many worlds, any name stands for all of them.
  if (!plan.watch.fence_command.empty()) daemon.offer_to_fence(plan.many_worlds ? "*" : plan.set);
}

// A command that is under way is left to finish, whatever the log has come to say. Its entry covers
// only the nodes that it was given, so any later loss gets a command of its own.
std::optional<End> FenceCommand::serve(Time now) {
  if (command_) {
    const std::optional<Result<>> outcome = command_->outcome(now);
    if (!outcome) return std::nullopt;
    command_.reset();
    if (!*outcome) return note_failure(now, outcome->error().message);
    has_succeeded_ = owes_entry_ = true;
    failing_since_ = kNever;
  }
  if (owes_entry_) log_success(now);
  const supervision::Notice& notice = daemon_.notice();
  // An outdated notice may name hosts that have long been fenced, and are at work again.
  if (notice.fence.hosts.empty() || !notice.in_touch) {
    failing_since_ = kNever;
  } else if (daemon_.is_current() && !owes_entry_ && now >= paused_until_ &&
             !(has_succeeded_ && notice.fence.due == covered_)) {
    start();
  }
  return std::nullopt;
}

void FenceCommand::start() {
  const supervision::FenceDuty& duty = daemon_.notice().fence;
  has_succeeded_ = false;
  if (std::exchange(covered_, duty.due) != duty.due) {
    hosts_ = fmt::to_string(fmt::join(duty.hosts, " "));
    last_failure_.clear();
    output_.say("new ranks wait for --fence-command to fence " + hosts_);
  }
  command_.emplace(plan_.watch.fence_command,
                   Variables{{"PSET_DIR", plan_.dir}, {"PSET_LOST_HOSTS", hosts_}},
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
    submit(request_, plan_.dir, {covered_});
}

}  // namespace pset::launch
