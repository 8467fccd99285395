#include "inject/observe/commands.hpp"

#include <sys/stat.h>
#include <sys/wait.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>

#include "inject/common/report.hpp"
#include "inject/observe/shell_errors.hpp"

namespace pset::mend {
namespace {

PSET_NEXT(wait4);
PSET_NEXT(waitid);
PSET_NEXT(sigaction);

// A first process leads a group. So does `timeout`, which only passes a status on.
bool is_wrapper() {
  return launcher().setting[0] != '\0' && !is_reading_profile() &&
         (is_wrapping_shell() || ::getpgrp() == ::getpid());
}

// Between our two waits such a handler would take the child from its caller. Shells guard against
// that themselves.
bool may_reap_in_handler() {
  struct sigaction action {};
  return !is_wrapping_shell() &&
         (next_sigaction()(SIGCHLD, nullptr, &action) != 0 || action.sa_handler != SIG_DFL);
}

Zombie examine(pid_t pid) {
  constexpr int kFlagsField = 9;
  constexpr int kChildrensFaultsField = 11;
  constexpr int64_t kForkedWithoutExec = 0x40;
  const ProcessStat stat(pid);
  Zombie zombie{.pid = pid,
                .has_execed = (stat.field(kFlagsField) & kForkedWithoutExec) == 0,
                .has_reaped = stat.field(kChildrensFaultsField) != 0};
  if (zombie.has_execed) std::ranges::copy(stat.name().substr(0, 15), zombie.name.begin());
  return zombie;
}

// The workers that this process has sent SIGTERM and has yet to reap. A free entry is 0.
std::array<std::atomic<pid_t>, 1024> dismissed{};

bool replace_dismissed(pid_t before, pid_t after) {
  return std::ranges::any_of(dismissed, [&](std::atomic<pid_t>& entry) {
    pid_t expected = before;
    return entry == before && entry.compare_exchange_strong(expected, after);
  });
}

bool runs_our_executable(pid_t pid) {
  std::array<char, 32> link{};
  std::snprintf(link.data(), link.size(), "/proc/%d/exe", pid);
  struct stat its {};
  struct stat ours {};
  return ::stat(link.data(), &its) == 0 && ::stat("/proc/self/exe", &ours) == 0 &&
         its.st_dev == ours.st_dev && its.st_ino == ours.st_ino;
}

}  // namespace

void note_sigterm_for(pid_t target) {
  if (target <= 0 || !is_wrapper() || is_wrapping_shell()) return;
  const int error = errno;
  if (runs_our_executable(target)) replace_dismissed(0, target);
  errno = error;
}

pid_t reap(pid_t which, int* status, int options, rusage* usage, Zombie& zombie) {
  if (!is_wrapper() || may_reap_in_handler()) return next_wait4()(which, status, options, usage);
  const idtype_t type = which > 0 ? P_PID : which == -1 ? P_ALL : P_PGID;
  const auto id = static_cast<id_t>(which == 0 ? ::getpgrp() : std::abs(int64_t{which}));
  const int error = errno;
  while (true) {
    siginfo_t info{};
    if (next_waitid()(type, id, &info, options | WEXITED | WNOWAIT) != 0) return -1;
    if (info.si_pid == 0) return 0;
    zombie = info.si_code <= CLD_DUMPED ? examine(info.si_pid) : Zombie();
    errno = error;
    // It must be that child, though another may have exited meanwhile. Only another thread or a
    // shell's handler can have taken it.
    const pid_t child = next_wait4()(info.si_pid, status, options | WNOHANG, usage);
    if (child > 0 || (child < 0 && errno != ECHILD)) return child;
  }
}

void tell_of_command(int wait_status, const Zombie& zombie) {
  if (zombie.pid != 0 && replace_dismissed(zombie.pid, 0) && wait_status == SIGTERM) return;
  // A shell forks for a subshell or a redirection. Any other process forks its own workers.
  if (!is_wrapper() || !(zombie.has_execed || is_wrapping_shell())) return;
  if (wait_status != 0) {
    tell({.kind = Report::Kind::kCommandFailed, .value = wait_status, .name = zombie.name});
  } else if (zombie.has_reaped) {
    tell({.kind = Report::Kind::kReapedParent, .child = zombie.pid, .name = zombie.name});
  }
}

}  // namespace pset::mend
