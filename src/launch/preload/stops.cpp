#include "stops.hpp"

#include <atomic>

#include "launcher.hpp"

namespace pset::mend {
namespace {

using Handler = void (*)(int, siginfo_t*, void*);

std::atomic<Handler> programs_handler;
int programs_flags = 0;

// The kernel, too, gives all three arguments to a handler that takes one.
void on_stop(int signal, siginfo_t* info, void* context) {
  tell_if_stopped(signal, info);
  programs_handler.load()(signal, info, context);
}

}  // namespace

bool is_tasks_stop(int signal) { return signal == SIGTERM && launcher().world_size == 0; }

void tell_if_stopped(int signal, const siginfo_t* info) {
  if (is_tasks_stop(signal) && info->si_pid != ::getpid()) tell(Report::Kind::kToldToStop, signal);
}

int set_stop_action(decltype(&::sigaction) next, const struct sigaction* action,
                    struct sigaction* old) {
  const Handler before = programs_handler;
  const int flags_before = programs_flags;
  struct sigaction ours {};
  if (action != nullptr && action->sa_handler != SIG_DFL && action->sa_handler != SIG_IGN &&
      action->sa_sigaction != on_stop) {
    programs_handler = action->sa_sigaction;
    programs_flags = action->sa_flags;
    ours = *action;
    ours.sa_flags |= SA_SIGINFO;
    ours.sa_sigaction = on_stop;
    action = &ours;
  }
  const int result = next(SIGTERM, action, old);
  if (result == 0 && old != nullptr && old->sa_sigaction == on_stop) {
    old->sa_sigaction = before;
    old->sa_flags = flags_before;
  }
  return result;
}

}  // namespace pset::mend
