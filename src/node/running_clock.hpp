// The time for which this daemon has been running. It leaves out the daemon's own stalls, which say
// nothing of the others, so no part that waits for them needs a rule for that.
#pragma once

#include <algorithm>
#include <utility>

#include "base/ids.hpp"

namespace pset {

class RunningClock {
 public:
  explicit RunningClock(Time real) : last_(real), due_(real) {}

  // The daemon runs at `real`. Returns how late that is, if it is a stall: over half of `grain`.
  // The stall may have begun at any time since the last run, so at most `grain` of that counts.
  Duration advance(Time real, Duration grain) {
    const Time last = std::exchange(last_, std::max(real, last_));
    const Time due = std::max(due_, last);
    if (real - grain / 2 <= due) return {};
    stalled_ += real - std::min(due, last + grain);
    return real - due;
  }
  [[nodiscard]] Time now() const { return last_ - stalled_; }
  [[nodiscard]] Time real() const { return last_; }
  [[nodiscard]] Duration stalled() const { return stalled_; }
  [[nodiscard]] Time to_real(Time running) const {
    return running == kNever ? kNever : running + stalled_;
  }

  // The real time by which the daemon has asked to run again.
  void expect(Time real) { due_ = real; }
  [[nodiscard]] Time due() const { return due_; }

 private:
  Time last_;
  Time due_;
  Duration stalled_{};
};

}  // namespace pset
