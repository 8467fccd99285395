#include "client/exit_report.hpp"

#include <sys/wait.h>

#include <atomic>
#include <cstdlib>

#include "local/rank_report.hpp"

// Only the preloaded library of tasks defines this function.
extern "C" [[gnu::weak, gnu::visibility("default")]] void pset_sees_stops();

namespace pset {
namespace {

std::atomic<pid_t> attached = 0;  // a child after fork has not
launch::ReportAddress supervisor;

// Null in a process that has no supervisor. It points at the colon before the socket's name.
const char* find_socket(const char* setting) {
  return setting != nullptr ? std::strrchr(setting, ':') : nullptr;
}

void tell_task(launch::Report report, int flags) {
  // Read as the library is loaded, since our own thread must not race the program's setenv().
  static const char* const setting = std::getenv(launch::kLauncherVariable);
  const char* before_socket = find_socket(setting);
  if (before_socket == nullptr || std::strstr(setting, "::") == nullptr) return;  // no task
  report.position = std::strtoul(setting, nullptr, 10);
  launch::send_report(launch::report_address(before_socket + 1), report, flags);
}

// Without the preloaded library, nothing shows whether a program that catches or blocks SIGTERM
// has had that signal. Call this on the program's own thread, since ours blocks every signal.
void report_unseen_stops() {
  if (pset_sees_stops != nullptr) return;
  struct sigaction action {};
  ::sigaction(SIGTERM, nullptr, &action);
  sigset_t blocked;
  ::pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
  if ((action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN) ||
      sigismember(&blocked, SIGTERM) == 1)
    tell_task({launch::Report::Kind::kMayMissStop}, MSG_DONTWAIT);
}

void report_exit(int status, void* /*argument*/) {
  if (attached != ::getpid()) return;
  report_unseen_stops();
  launch::send_report(supervisor, {launch::Report::Kind::kCallsExit, W_EXITCODE(status & 0xff, 0)});
}

[[gnu::constructor]] void announce() { report_that_it_may_attach(true); }

}  // namespace

void report_that_it_may_attach(bool may) {
  tell_task({launch::Report::Kind::kMayAttach, may ? 1 : 0}, 0);
}

void report_attachment(JobId job, ProcessId process) {
  tell_task({launch::Report::Kind::kAttached, static_cast<int32_t>(process.value),
             static_cast<int32_t>(job.value)},
            MSG_DONTWAIT);
}

void report_exit_to_supervisor() {
  report_unseen_stops();
  const char* before_socket = find_socket(std::getenv(launch::kLauncherVariable));
  if (before_socket == nullptr || attached.exchange(::getpid()) != 0) return;
  supervisor = launch::report_address(before_socket + 1);
  ::on_exit(report_exit, nullptr);
}

}  // namespace pset
