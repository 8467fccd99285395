#include "base/timer.hpp"

#include <sys/timerfd.h>

#include <algorithm>
#include <tuple>

namespace pset {

using namespace std::chrono_literals;

Result<Timer> Timer::create() {
  Descriptor file(::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC));
  if (!file) return fail_errno("create a timer");
  return Timer(std::move(file));
}

void Timer::set(Time time) const {
  itimerspec setting{};  // all zeros stop the timer
  if (time != kNever) {
    const Duration since = std::max<Duration>(time.time_since_epoch(), 1us);
    setting.it_value = {.tv_sec = since / 1s, .tv_nsec = since % 1s / 1ns};
  }
  ::timerfd_settime(file_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

void Timer::wait() const {
  uint64_t times = 0;
  std::ignore = ::read(file_.get(), &times, sizeof times);
}

}  // namespace pset
