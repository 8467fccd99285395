#include "inject/observe/sigterm.hpp"

#include <sys/signalfd.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <atomic>

#include "inject/common/report.hpp"

namespace pset::mend {
namespace {

using Handler = void (*)(int, siginfo_t*, void*);

// A SIGHUP that only the program gets may as well ask it to read its settings again.
constexpr std::array kStops{SIGTERM, SIGINT};

struct ProgramsAction {
  std::atomic<Handler> handler;
  int flags = 0;
};
std::array<ProgramsAction, NSIG> programs_actions;
std::atomic<bool> is_sigterm_followed;
std::atomic<bool> has_had_sigterm;
std::atomic<dev_t> signalfd_device;  // 0 until one takes such a signal

bool is_tasks_stop(int signal) {
  return std::ranges::count(kStops, signal) != 0 && launcher().world_size == 0 && has_glibc();
}

// The kernel, too, gives all three arguments to a handler that takes one.
void on_stop(int signal, siginfo_t* info, void* context) {
  tell_if_stopped(signal, info);
  programs_actions[signal].handler.load()(signal, info, context);
}

// A program may poll its signalfd or call sigpending(), and exit without taking the signal.
[[gnu::destructor]] void tell_of_unread_stop() {
  sigset_t pending;
  if (::sigpending(&pending) != 0) return;
  for (const int signal : kStops) {
    if (sigismember(&pending, signal) == 1 && is_tasks_stop(signal))
      tell(Report::Kind::kToldToStop, signal);
  }
}

}  // namespace

bool is_followed_stop(int signal) {
  return is_tasks_stop(signal) || (signal == SIGTERM && is_sigterm_followed && has_glibc());
}

const std::atomic<bool>& follow_sigterm() {
  is_sigterm_followed = true;
  return has_had_sigterm;
}

void tell_if_stopped(int signal, const siginfo_t* info) {
  if (signal == SIGTERM) has_had_sigterm = true;
  if (is_tasks_stop(signal) && info->si_pid != ::getpid()) tell(Report::Kind::kToldToStop, signal);
}

void note_signalfd(int file, const sigset_t* signals) {
  const auto is_taken = [&](int stop) {
    return is_tasks_stop(stop) && sigismember(signals, stop) == 1;
  };
  struct stat facts {};
  if (file >= 0 && std::ranges::any_of(kStops, is_taken) && ::fstat(file, &facts) == 0)
    signalfd_device = facts.st_dev;
}

// The descriptor may be a copy, so its number tells nothing.
void tell_if_stop_was_read(int file, const void* bytes, ssize_t size) {
  constexpr ssize_t kRecord = sizeof(signalfd_siginfo);
  struct stat facts {};
  if (signalfd_device == 0 || size <= 0 || size % kRecord != 0 || ::fstat(file, &facts) != 0 ||
      facts.st_dev != signalfd_device) {
    return;
  }
  for (ssize_t at = 0; at < size; at += kRecord) {
    signalfd_siginfo record{};
    std::memcpy(&record, static_cast<const char*>(bytes) + at, kRecord);
    siginfo_t info{};
    info.si_pid = static_cast<pid_t>(record.ssi_pid);
    // Inotify is on that device too, and its events have their mask there.
    if (record.ssi_errno == 0) tell_if_stopped(static_cast<int>(record.ssi_signo), &info);
  }
}

int set_stop_action(decltype(&::sigaction) next, int signal, const struct sigaction* action,
                    struct sigaction* old) {
  ProgramsAction& programs = programs_actions[signal];
  const Handler before = programs.handler;
  const int flags_before = programs.flags;
  struct sigaction ours {};
  if (action != nullptr && action->sa_handler != SIG_DFL && action->sa_handler != SIG_IGN &&
      action->sa_sigaction != on_stop) {
    programs.handler = action->sa_sigaction;
    programs.flags = action->sa_flags;
    ours = *action;
    ours.sa_flags |= SA_SIGINFO;
    ours.sa_sigaction = on_stop;
    action = &ours;
  }
  const int result = next(signal, action, old);
  if (result == 0 && old != nullptr && old->sa_sigaction == on_stop) {
    old->sa_sigaction = before;
    old->sa_flags = flags_before;
  }
  return result;
}

}  // namespace pset::mend
