#include "client/exit_report.hpp"

#include <sys/wait.h>

#include <atomic>
#include <cstdlib>

#include "local/rank_report.hpp"

namespace pset {
namespace {

std::atomic<pid_t> attached = 0;  // a child after fork has not
sockaddr_un supervisor;

void report_exit(int status, void* /*argument*/) {
  if (attached != ::getpid()) return;
  launch::send_report(supervisor, {launch::Report::Kind::kCallsExit, W_EXITCODE(status & 0xff, 0)});
}

}  // namespace

void report_exit_to_supervisor() {
  const char* setting = std::getenv(launch::kLauncherVariable);
  const char* before_socket = setting != nullptr ? std::strrchr(setting, ':') : nullptr;
  if (before_socket == nullptr || attached.exchange(::getpid()) != 0) return;
  supervisor = launch::report_address(before_socket + 1);
  ::on_exit(report_exit, nullptr);
}

}  // namespace pset
