// Measures the time for which its thread has been running. Time in which we did not run, as when
// the whole job is suspended, counts against nobody.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/ids.hpp"

namespace pset {

class RunningTimer {
 public:
  // While the thread runs, it calls lap() at least every `longest_lap`.
  explicit RunningTimer(Duration longest_lap) : longest_lap_(longest_lap) {}

  // Returns the time since the last call, but at most `longest_lap`. The first call returns 0, and
  // so does one whose `now` was read before the last call's.
  [[nodiscard]] Duration lap(Time now) {
    const Time last = last_.value_or(now);
    last_ = std::max(last, now);
    return std::clamp<Duration>(now - last, Duration(), longest_lap_);
  }

 private:
  Duration longest_lap_;
  std::optional<Time> last_;
};

}  // namespace pset
