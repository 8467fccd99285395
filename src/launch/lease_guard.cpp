#include "launch/lease_guard.hpp"

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <thread>

#include "launch/proc_files.hpp"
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

Result<LeaseGuard> LeaseGuard::open(Permit& permit, pid_t launcher) {
  LeaseGuard guard(permit, launcher);
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = SIGCONT;
  if (timer_create(CLOCK_MONOTONIC, &event, &guard.timer_) != 0)
    return fail_errno("make a timer for the lease");
  return guard;
}

void LeaseGuard::tend(pid_t warden) {
  if (permit_.holds()) {
    const bool asked = permit_.take_ask();
    if (std::exchange(stopped_, false) || asked) signal_descendants(warden, SIGCONT);
  }
  // Read anew, since the lease may have ended during that walk.
  const Time until = permit_.until();
  const Time now = current_time();
  if (now < until) return wake_at(std::min(until, now + kLongestSleep));
  stopped_ = true;
  // The ranks' groups first: a walk over thousands of threads would use up the lease's margin.
  for (const pid_t rank : children_of(warden)) kill(-rank, SIGSTOP);
  // The warden can't clear up after a dead launcher while it waits for a stopped child's exec.
  signal_descendants(warden, getppid() == launcher_ ? SIGSTOP : SIGKILL);
  wake_at(current_time() + kSweepInterval);
}

void LeaseGuard::wake_at(Time time) {
  const itimerspec setting{to_timespec(kSweepInterval), to_timespec(time.time_since_epoch())};
  timer_settime(timer_, TIMER_ABSTIME, &setting, nullptr);
}

}  // namespace pset::launch
