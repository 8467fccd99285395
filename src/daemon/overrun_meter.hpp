// Tells a step of the event loop that was long by its own work from one that was stopped or
// starved.
#pragma once

#include <ctime>

#include "wire/stream.hpp"

namespace pset {

inline Duration processor_time(clockid_t clock) {
  timespec used{};
  ::clock_gettime(clock, &used);
  return std::chrono::seconds(used.tv_sec) + std::chrono::microseconds(used.tv_nsec / 1000);
}

class OverrunMeter {
 public:
  // Takes each step, which `began` then. True if it has used over `least` of the processor.
  [[nodiscard]] bool overran(Time began, Time now, Duration least) {
    if (now < read_at_ + least / 2) return false;
    const Duration total = processor_time(CLOCK_THREAD_CPUTIME_ID);
    // The steps between the last reading and this one can have used half of `least` at most.
    const Duration work = total - std::exchange(used_, total);
    read_at_ = now;
    return std::min(work, now - began) > least;
  }

 private:
  Time read_at_{};
  Duration used_{};
};

}  // namespace pset
