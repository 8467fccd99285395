// How far this node's wall clock is ahead of the coordinator's. Launchers order their ranks'
// failures by the coordinator's clock, or else a skewed node's later failure could pass for the
// cause. Nothing in the agreement depends on it.
#pragma once

#include <algorithm>
#include <array>

#include "agreement/wave.hpp"

namespace pset {

class ClockLead {
 public:
  // A routine beat has come, at `wall_time` by this node's clock.
  void note(NodeId coordinator, const Bulletin& bulletin, Duration wall_time) {
    if (std::exchange(coordinator_, coordinator) != coordinator) count_ = 0;
    ages_[count_++ % ages_.size()] = wall_time - bulletin.wall_time;
    const Duration least =
        *std::min_element(ages_.begin(), ages_.begin() + std::min(count_, ages_.size()));
    if (count_ < ages_.size() && least >= Duration()) return;  // a few beats may all be late
    // A beat's age is the lead and its time on the way. So an age that the way can explain shows no
    // lead, and clocks that agree better than that are left alone.
    lead_ = least < Duration() || least > 2 * bulletin.round_trip + kSlack ? least : Duration();
  }

  [[nodiscard]] Duration get() const { return lead_; }

 private:
  static constexpr Duration kSlack = std::chrono::milliseconds(1);

  std::array<Duration, 8> ages_{};
  size_t count_ = 0;
  NodeId coordinator_;
  Duration lead_{};
};

}  // namespace pset
