#include "launch/node/final_status.hpp"

#include <sys/signalfd.h>

#include "base/duration.hpp"
#include "os/framed_socket.hpp"
#include "os/poll_set.hpp"
#include "os/signal_witness.hpp"
#include "os/spawn.hpp"
#include "wire/stream.hpp"

namespace pset::launch {
namespace {

constexpr std::string_view kStays =
    "pset: the job has ended, and this launcher waits for its status; signal it again to stop it\n";

}  // namespace

Result<int> await_exit_status(const Plan& plan, SupervisorLink& link, Quit quit,
                              std::optional<int> ended_with, const Descriptor& signals) {
  const bool for_the_end = ended_with && !quit.orderly;
  // With --flush, a job that has failed waits for the launchers' reports too.
  if (for_the_end && *ended_with != 0 && !plan.flush) return quit.status;
  if (for_the_end && *ended_with == 0 && quit.status != 0)
    link.note_loss({quit.status, "a launcher failed after the job's end"});
  link.set_stake(Stake::kNone);
  link.serve(current_time());
  const int own = link.loss() ? link.loss()->status : quit.status;
  if (!for_the_end) return quit.orderly || quit.status == 0 ? own : quit.status;

  // The job is over, so a request to leave changes nothing, and must not hide its status.
  Time heeds_from = kNever;
  for (; !link.notice().concluded; link.serve(current_time())) {
    if (link.out_of_touch_for() >= plan.patience) {
      return fail(
          PSET_UNKNOWN,
          "the job has ended, but this node has been out of touch for {} and can't tell its "
          "status; see pset wait",
          format_duration(plan.patience));
    }
    for (signalfd_siginfo info{}; read(signals.get(), &info, sizeof info) > 0;) {
      const auto signal = static_cast<int>(info.ssi_signo);
      if (signal != SIGINT && signal != SIGTERM && signal != SIGHUP) continue;
      if (current_time() >= heeds_from) return status_for(signal);
      if (heeds_from != kNever) continue;
      heeds_from = current_time() + kEchoTime;
      // pset run signals its launchers at every end, which is no user's request.
      if (plan.policy.tells_end) write_all(STDERR_FILENO, kStays);
    }
    Poller poller;
    poller.add(signals.get(), [] {});
    poller.add(link.descriptor(), [] {});
    poller.run(kTickInterval);
  }
  // The job does not wait for a node that it has replaced, so it may not have heard of our loss.
  const int status = link.notice().concluded.value_or(End()).status;
  return to_exit_status(status != 0 ? status : own);
}

void tell_of_success(const World& own, const WorldState& logged) {
  if (own.in_place || !own.is_local(0) || logged.restarts > own.restarts) return;
  write_all(STDERR_FILENO,
            fmt::format("pset: the job has ended with status 0, after {} restart{}\n", own.restarts,
                        own.restarts == 1 ? "" : "s"));
}

}  // namespace pset::launch
