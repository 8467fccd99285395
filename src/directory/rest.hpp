// A round wakes every daemon. A kind of work that can wait rests after each of its rounds, so that
// it takes a fifth of the time at most, and more of it shares the next round.
#pragma once

#include <algorithm>
#include <utility>

#include "base/ids.hpp"

namespace pset {

class Rest {
 public:
  static constexpr Duration kLongest = std::chrono::milliseconds(500);

  void begin_round(Time now) { began_ = now; }
  // No round is under way. False unless one has just ended.
  bool end_round(Time now) {
    const Time began = std::exchange(began_, kNever);
    if (began == kNever) return false;
    until_ = now + std::min(kRounds * (now - began), kLongest);
    return true;
  }
  void cut_short(Time now) { until_ = now; }
  [[nodiscard]] Time until() const { return until_; }

 private:
  static constexpr int kRounds = 4;

  Time began_ = kNever;
  Time until_{};
};

}  // namespace pset
