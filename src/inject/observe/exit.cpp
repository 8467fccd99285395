// Tells a task's supervisor that this process has started, and how it exits. Its parent may be
// static and tell nothing, or reap it in system() and not know its id.
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdarg>
#include <cstdlib>

#include "inject/common/report.hpp"
#include "inject/observe/shell_errors.hpp"

namespace pset::mend {
namespace {

PSET_NEXT(_exit);
PSET_NEXT(quick_exit);

pid_t announced = 0;  // a child after fork has not been

void tell_exit(int status, void* /*argument*/) {
  if (announced == ::getpid()) tell(Report::Kind::kExits, W_EXITCODE(status & 0xff, 0));
  tell_if_never_started(status & 0xff);
}

[[gnu::constructor]] void announce() {
  if (!has_glibc()) return;
  ::on_exit(tell_exit, nullptr);          // also for the children that a shell forks
  if (::getsid(0) == ::getpid()) return;  // the supervisor's own child, or one that has detached
  announced = ::getpid();
  tell(Report::Kind::kStarted, ::getppid());
}

}  // namespace

PSET_EXPORTED void pset_sees_stops() {}

PSET_EXPORTED void _Exit(int status) noexcept {  // NOLINT(bugprone-reserved-identifier)
  tell_exit(status, nullptr);
  next__exit()(status);
  __builtin_unreachable();
}

PSET_EXPORTED void _exit(int status) { _Exit(status); }  // NOLINT(bugprone-reserved-identifier)

PSET_EXPORTED void quick_exit(int status) noexcept {
  tell_exit(status, nullptr);
  next_quick_exit()(status);
  __builtin_unreachable();
}

#ifdef __x86_64__
// It makes the call itself. Allocators use syscall() as they start, and dlsym() may allocate.
PSET_EXPORTED int64_t syscall(int64_t number, ...) noexcept {
  std::array<int64_t, 6> words{};
  va_list rest;
  va_start(rest, number);
  for (int64_t& word : words) word = va_arg(rest, int64_t);
  va_end(rest);
  if (number == SYS_exit_group) tell_exit(static_cast<int>(words[0]), nullptr);
  int64_t result = number;
  asm volatile("mov %4, %%r10; mov %5, %%r8; mov %6, %%r9; syscall"
               : "+a"(result)
               : "D"(words[0]), "S"(words[1]), "d"(words[2]), "r"(words[3]), "r"(words[4]),
                 "r"(words[5])
               : "rcx", "r8", "r9", "r10", "r11", "memory");
  constexpr int64_t kLastErrno = 4095;
  if (result >= 0 || result < -kLastErrno) return result;
  errno = static_cast<int>(-result);
  return -1;
}
#endif

}  // namespace pset::mend
