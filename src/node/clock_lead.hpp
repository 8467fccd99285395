// How far this node's wall clock is ahead of the job's. Launchers order their ranks' failures by
// the job's clock, or else a skewed node's later failure could pass for the cause. Each coordinator
// carries that clock on from the last. Nothing in the agreement depends on it.
//
// A beat's age is the lead and its time on the way, which is less than the round trip in its grant.
// The estimate moves only as far as those bounds force it. So it is off by one round trip at most
// once the node has a lease, and clocks that agree are left alone.
#pragma once

#include <algorithm>
#include <array>

#include "agreement/wave.hpp"

namespace pset {

class ClockLead {
 public:
  // A routine beat has come, at `wall_time` by this node's clock.
  void note(WaveId beat, const Bulletin& bulletin, Duration wall_time, std::optional<NodeId> self) {
    for (const Grant& grant : bulletin.grants) {
      const auto* seen = std::ranges::find(seen_, WaveId{beat.origin, grant.beat}, &Seen::beat);
      if (seen != seen_.end() && self && grant.seats.test(*self))
        lead_ = std::max(lead_, seen->age - grant.round_trip);
    }
    const Duration age = wall_time - bulletin.wall_time;
    seen_[count_++ % seen_.size()] = {beat, age};
    lead_ = std::min(lead_, age);
  }

  [[nodiscard]] Duration get() const { return lead_; }

 private:
  struct Seen {
    WaveId beat;
    Duration age{};
  };

  std::array<Seen, 16> seen_{};  // more beats than a coordinator takes replies to
  size_t count_ = 0;
  Duration lead_{};
};

}  // namespace pset
