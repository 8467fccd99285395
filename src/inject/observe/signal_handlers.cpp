// Tells the launcher whose handler a warning has. /proc only shows that there is one, and a warning
// that goes to a library's is lost, or kills the process.
#include <sys/auxv.h>
#include <sys/signalfd.h>

#include <optional>
#include <utility>

#include "inject/common/interpose.hpp"
#include "inject/common/report.hpp"
#include "inject/observe/shell_errors.hpp"
#include "inject/observe/sigterm.hpp"

namespace pset::mend {
namespace {

PSET_NEXT(sigaction);
PSET_NEXT(signal);
PSET_NEXT(sysv_signal);
#pragma GCC diagnostic ignored "-Wdeprecated-declarations"
PSET_NEXT(sigset);
PSET_NEXT(signalfd);
PSET_NEXT(sigwaitinfo);
PSET_NEXT(sigtimedwait);

struct Told {
  sighandler_t handler = nullptr;
  Report::Kind kind = Report::Kind::kLinkedToMpi;  // which stands for nothing
};
std::array<Told, NSIG> told;

void tell_of(int warning, Report::Kind kind) {
  told[warning].kind = kind;
  tell(kind, warning);
}

sighandler_t handler_of(int number) {
  struct sigaction action {};
  next_sigaction()(number, nullptr, &action);
  return action.sa_handler;
}

// What also handles SIGILL only tidies up and dies, as gfortran's and a shell's trap on EXIT do.
// In the executable it may instead be the program's one function for all signals, which is what a
// task's is taken for. Of the warnings, gfortran takes only one.
Report::Kind kind_of(int warning, sighandler_t handler) {
  if (handler != handler_of(SIGILL)) return Report::Kind::kOwnHandler;
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const char* const executable = library_of(reinterpret_cast<void*>(::getauxval(AT_ENTRY)));
  if (is_shell() || warning == SIGXCPU ||
      library_of(reinterpret_cast<void*>(handler)) != executable)
    return Report::Kind::kLibraryHandler;
  return launcher().world_size == 0 ? Report::Kind::kOwnHandler : Report::Kind::kSharedHandler;
}

// Ksh has one handler for all its traps, and gives it to SIGILL last.
void doubt_handler(sighandler_t handler) {
  for (const int warning : launch::kWarnings) {
    if (told[warning].kind == Report::Kind::kOwnHandler && told[warning].handler == handler)
      tell_of(warning, Report::Kind::kSharedHandler);
  }
}

// Before it is set, or the launcher could find a library's in /proc and take it for the program's.
// One that replaces a library's is told of only afterwards, or that one could still get the
// warning. Returns that later report.
std::optional<Report::Kind> note_handler(int number, sighandler_t handler) {
  if (number == SIGILL && is_shell()) doubt_handler(handler);
  if (!launch::is_warning(number)) return std::nullopt;
  Told& last = told[number];
  if (handler == SIG_DFL || handler == SIG_IGN || handler == SIG_HOLD ||
      std::exchange(last.handler, handler) == handler) {
    return std::nullopt;
  }
  using enum Report::Kind;
  const bool is_mpis =
      std::strstr(library_of(reinterpret_cast<void*>(handler)), "/libmpi") != nullptr;
  // MPICH's calls the handler that it has replaced, and takes nothing from a sigwait().
  if (last.kind == kAwaitsSignal ||
      (is_mpis && (last.kind == kOwnHandler || last.kind == kSharedHandler))) {
    return std::nullopt;
  }
  const Report::Kind kind = is_mpis ? kLibraryHandler : kind_of(number, handler);
  if (kind != kLibraryHandler && (last.kind == kLibraryHandler || last.kind == kSharedHandler))
    return kind;
  tell_of(number, kind);
  return std::nullopt;
}

template <typename Set>
auto set_and_tell(int number, sighandler_t handler, Set set) {
  const std::optional<Report::Kind> due = note_handler(number, handler);
  const auto result = set();
  if (due) tell_of(number, *due);
  return result;
}

const sigset_t* awaited(const sigset_t* signals) {
  for (const int warning : launch::kWarnings) {
    if (sigismember(signals, warning) == 1 && told[warning].kind != Report::Kind::kAwaitsSignal) {
      tell_of(warning, Report::Kind::kAwaitsSignal);
    }
  }
  return signals;
}

sighandler_t set_handler(decltype(&::signal) next, int number, sighandler_t handler) {
  if (!is_followed_stop(number))
    return set_and_tell(number, handler, [&] { return next(number, handler); });
  struct sigaction old {};
  struct sigaction action {};
  set_stop_action(next_sigaction(), number, nullptr, &old);
  const sighandler_t before = next(number, handler);
  if (before == SIG_ERR) return SIG_ERR;
  next_sigaction()(number, nullptr, &action);
  set_stop_action(next_sigaction(), number, &action, nullptr);
  return before == SIG_HOLD ? SIG_HOLD : old.sa_handler;
}

int taken(int signal, const siginfo_t& found, siginfo_t* info) {
  if (signal <= 0) return signal;
  tell_if_stopped(signal, &found);
  if (info != nullptr) *info = found;
  return signal;
}

}  // namespace

// For the MPI library. The flag tells whether this process has taken SIGTERM.
PSET_EXPORTED const std::atomic<bool>* pset_follow_sigterm() {
  const std::atomic<bool>& was_stopped = follow_sigterm();
  struct sigaction action {};
  if (is_followed_stop(SIGTERM) && next_sigaction()(SIGTERM, nullptr, &action) == 0)
    set_stop_action(next_sigaction(), SIGTERM, &action, nullptr);
  return &was_stopped;
}

PSET_EXPORTED int sigaction(int number, const struct sigaction* action,
                            struct sigaction* old) noexcept {
  if (is_followed_stop(number)) return set_stop_action(next_sigaction(), number, action, old);
  return set_and_tell(number, action ? action->sa_handler : SIG_DFL,
                      [&] { return next_sigaction()(number, action, old); });
}

PSET_EXPORTED sighandler_t signal(int number, sighandler_t handler) noexcept {
  return set_handler(next_signal(), number, handler);
}

// What signal() is in strict C. NOLINTNEXTLINE(bugprone-reserved-identifier)
PSET_EXPORTED sighandler_t __sysv_signal(int number, sighandler_t handler) noexcept {
  return set_handler(next_sysv_signal(), number, handler);
}

PSET_EXPORTED sighandler_t sysv_signal(int number, sighandler_t handler) noexcept {
  return set_handler(next_sysv_signal(), number, handler);
}

PSET_EXPORTED sighandler_t bsd_signal(int number, sighandler_t handler) noexcept {
  return set_handler(next_signal(), number, handler);
}

PSET_EXPORTED sighandler_t sigset(int number, sighandler_t handler) noexcept {
  return set_handler(next_sigset(), number, handler);
}

PSET_EXPORTED int signalfd(int file, const sigset_t* signals, int flags) noexcept {
  const int made = next_signalfd()(file, awaited(signals), flags);
  note_signalfd(made, signals);
  return made;
}

PSET_EXPORTED int sigwait(const sigset_t* signals, int* number) {
  siginfo_t found{};
  while (taken(next_sigwaitinfo()(awaited(signals), &found), found, nullptr) < 0) {
    if (errno != EINTR) return errno;
  }
  *number = found.si_signo;
  return 0;
}

PSET_EXPORTED int sigwaitinfo(const sigset_t* signals, siginfo_t* info) {
  siginfo_t found{};
  return taken(next_sigwaitinfo()(awaited(signals), &found), found, info);
}

PSET_EXPORTED int sigtimedwait(const sigset_t* signals, siginfo_t* info, const timespec* limit) {
  siginfo_t found{};
  return taken(next_sigtimedwait()(awaited(signals), &found, limit), found, info);
}

}  // namespace pset::mend
