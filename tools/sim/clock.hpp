// One machine's monotonic clock, which may run fast or slow and jump ahead.
#pragma once

#include "base/ids.hpp"

namespace pset::sim {

class Clock {
 public:
  static constexpr int64_t kTrueRate = 1000;
  static constexpr int64_t kDriftingRate = 1001;  // as much as leases allow for

  explicit Clock(Duration at_start) : reading_(at_start) {}

  [[nodiscard]] Time read(Time now) const { return reading_ + (now - since_) * rate_ / kTrueRate; }
  // The first true time at which the clock shows `reading`; one in the past if it has done so.
  [[nodiscard]] Time when(Time reading) const {
    if (reading == kNever) return kNever;
    if (reading <= reading_) return since_;
    return since_ + ((reading - reading_) * kTrueRate + Duration(rate_ - 1)) / rate_;
  }

  void skew(Time now, int64_t rate, Duration jump) {
    reading_ = read(now) + jump;
    since_ = now;
    rate_ = rate;
  }

 private:
  Time reading_;  // at since_
  Time since_{};
  int64_t rate_ = kTrueRate;
};

}  // namespace pset::sim
