// Tells a task's supervisor that this process has started, and how it exits. Its parent may be
// static and tell nothing, or reap it in system() and not know its id.
#include <sys/wait.h>
#include <unistd.h>

#include <cstdlib>

#include "launcher.hpp"

namespace pset::mend {
namespace {

PSET_NEXT(_exit);

pid_t announced = 0;  // a child after fork has not been

void tell_exit(int status, void* /*argument*/) {
  if (announced == ::getpid()) tell(Report::Kind::kExits, W_EXITCODE(status & 0xff, 0));
}

[[gnu::constructor]] void announce() {
  if (::getsid(0) == ::getpid()) return;  // the supervisor's own child, or one that has detached
  announced = ::getpid();
  ::on_exit(tell_exit, nullptr);
  tell(Report::Kind::kStarted, ::getppid());
}

}  // namespace

PSET_EXPORTED void _Exit(int status) noexcept {  // NOLINT(bugprone-reserved-identifier)
  tell_exit(status, nullptr);
  next__exit()(status);
  __builtin_unreachable();
}

PSET_EXPORTED void _exit(int status) { _Exit(status); }  // NOLINT(bugprone-reserved-identifier)

}  // namespace pset::mend
