#include "proctrack/lease_enforcer.hpp"

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <optional>
#include <thread>

#include "os/procfs.hpp"
#include "wire/stream.hpp"

namespace pset::launch {
namespace {

// Stopped ranks are stopped again so often, since somebody else may continue them.
constexpr Duration kSweepInterval = std::chrono::milliseconds(100);
constexpr Duration kLongestSleep = std::chrono::hours(1);

struct PermitLayout {
  std::atomic<Time> until;
  std::atomic<bool> asked;
  std::atomic<bool> starts_cancelled;
};

timespec to_timespec(Duration time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return {seconds.count(), std::chrono::nanoseconds(time - seconds).count()};
}

struct Stop {
  uint64_t switches = 0;     // the same for as long as the process has not run
  bool is_repeated = false;  // a SIGSTOP has come since, and stays pending
};

// Nothing unless a signal is seen to have stopped the process.
std::optional<Stop> stop_of(pid_t pid) {
  const std::string status = contents_of(fmt::format("/proc/{}/status", pid));
  if (status.find("\nState:\tT") == std::string::npos) return std::nullopt;
  const auto number = [&](std::string_view name, int base) -> uint64_t {
    const size_t at = status.find(name);
    return at == std::string::npos ? 0 : std::strtoull(&status[at + name.size()], nullptr, base);
  };
  return Stop{number("\nvoluntary_ctxt_switches:", 10),
              (number("\nShdPnd:", 16) >> (SIGSTOP - 1) & 1) != 0};
}

}  // namespace

Result<std::unique_ptr<Permit>> Permit::create() {
  return create_memory("pset-permit", sizeof(PermitLayout)).and_then(open);
}

Result<std::unique_ptr<Permit>> Permit::open(Descriptor file) {
  return Mapping::map(file.get(), sizeof(PermitLayout), Mapping::Access::kWrite)
      .map([&](Mapping&& memory) {
        return std::unique_ptr<Permit>(new Permit(std::move(file), std::move(memory)));
      });
}

void Permit::set(Time until) { memory_.as<PermitLayout>().until = until; }

Time Permit::until() const { return memory_.as<PermitLayout>().until; }

bool Permit::holds() const { return current_time() < until(); }

void Permit::await() const {
  while (!holds()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

void Permit::cancel_starts() { memory_.as<PermitLayout>().starts_cancelled = true; }

bool Permit::are_starts_cancelled() const { return memory_.as<PermitLayout>().starts_cancelled; }

void Permit::ask_to_continue() { memory_.as<PermitLayout>().asked = true; }

bool Permit::take_ask() { return memory_.as<PermitLayout>().asked.exchange(false); }

Result<SignalTimer> SignalTimer::open(int signal) {
  SignalTimer made;
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = signal;
  if (timer_create(CLOCK_MONOTONIC, &event, &made.timer_) != 0)
    return fail_errno("make a timer for the lease");
  return made;
}

void SignalTimer::set(Time time) {
  const itimerspec setting{to_timespec(kSweepInterval), to_timespec(time.time_since_epoch())};
  timer_settime(timer_, TIMER_ABSTIME, &setting, nullptr);
}

Result<LeaseGuard> LeaseGuard::open(Permit& permit, pid_t launcher) {
  return SignalTimer::open(SIGCONT).and_then([&](SignalTimer timer) {
    return Fuse::open(permit).map(
        [&](Fuse&& fuse) { return LeaseGuard(permit, launcher, timer, std::move(fuse)); });
  });
}

void LeaseGuard::tend(pid_t warden) {
  // One that blows after this look is not lit again before the next, which its SIGCHLD brings.
  if (fuse_.is_blown()) {
    note_stop(warden);
    fuse_.blow();
  }
  const bool may_run = permit_.holds() && fuse_.light();
  if (may_run) resume(warden);
  // Read anew, since the lease may have ended during that walk.
  const Time until = permit_.until();
  const Time now = current_time();
  if (may_run && now < until) return timer_.set(std::min(until, now + kLongestSleep));
  note_stop(warden);
  stop(warden);
  // The warden can't clear up after a dead launcher while it waits for a stopped child's exec.
  if (getppid() != launcher_) signal_descendants(warden, SIGKILL);
  timer_.set(current_time() + kSweepInterval);
}

// By group, so that no process that is being forked misses it. If this takes long, the fuse blows.
void LeaseGuard::stop(pid_t warden) {
  std::set<pid_t> signalled;
  const auto visit = [&](pid_t pid) {
    if (const std::optional<Stop> stop = stop_of(pid)) {
      if (!stop->is_repeated) settled_.insert(pid);
    } else if (const pid_t group = getpgid(pid); group <= 1 || group == getpgrp()) {
      kill(pid, SIGSTOP);
      settled_.erase(pid);
    } else if (signalled.insert(group).second) {
      kill(-group, SIGSTOP);
    }
  };
  // The ranks' groups first: a walk over thousands of threads would use up the lease's margin.
  std::ranges::for_each(children_of(warden), visit);
  const Processes family = family_of(warden);
  std::for_each(family.begin() + 1, family.end(), visit);
  std::erase_if(settled_, [&](pid_t pid) { return signalled.contains(getpgid(pid)); });
  // A walk can miss processes while others come or go.
  const bool has_all =
      family.is_whole && !family.has_hidden && family_of(warden).seen == family.seen;
  if (has_all && fuse_.put_out()) return;
  fuse_.blow();
  settled_.clear();
}

void LeaseGuard::note_stop(pid_t warden) {
  if (std::exchange(stopped_, true)) return;
  for (const pid_t pid : family_of(warden, Threads::kFirst)) {
    const std::optional<Stop> stop = stop_of(pid);
    if (pid != warden && stop && (stop->is_repeated || !fuse_.is_blown()))
      stopped_by_others_[pid] = stop->switches;
  }
}

void LeaseGuard::resume(pid_t warden) {
  std::erase_if(settled_, [](pid_t pid) { return !stop_of(pid).value_or(Stop()).is_repeated; });
  // If the new fuse has blown already, those pending stops may be ours. Its SIGCHLD brings us back.
  if (fuse_.is_blown()) return settled_.clear();
  const bool asked = permit_.take_ask();
  if (!std::exchange(stopped_, false) && !asked) return;
  std::map<pid_t, uint64_t> left_alone = std::exchange(stopped_by_others_, {});
  // One that has run since was continued by whoever had stopped it, and then stopped by us.
  std::erase_if(left_alone, [&](const auto& one) {
    const std::optional<Stop> stop = stop_of(one.first);
    return asked || !stop || stop->switches != one.second;
  });
  for (const pid_t pid : std::exchange(settled_, {})) {
    if (!asked) left_alone.try_emplace(pid);
  }
  if (left_alone.empty()) fuse_.continue_groups();
  for (const pid_t pid : family_of(warden)) {
    if (!left_alone.contains(pid)) kill(pid, SIGCONT);
  }
}

}  // namespace pset::launch
