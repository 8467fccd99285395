// A lease has three lengths. A node that hears from nobody keeps it for the *short* one. Any one
// peer can extend it up to that peer's *narrow ceiling*. Peers from several parts of the job can
// together extend it up to Settings::lease(), its *ceiling*, which outlasts a slow election. So a
// few nodes that are cut off together can't keep each other's ranks running for long.
// journal/leases-without-arp.md weighs the lengths.
#pragma once

#include <algorithm>
#include <bit>
#include <map>
#include <vector>

#include "agreement/entry.hpp"

namespace pset {

// It need not outlast an outage or ARP's retry, since its end only stops ranks until the next
// grant. A shorter node timeout does not make launchers pass a lease on any sooner.
[[nodiscard]] inline Duration short_lease(const Settings& settings) {
  const Duration ride_through = std::max(settings.ride_through(), Settings().ride_through());
  return std::min(settings.lease(), ride_through + settings.beat_interval() / 2);
}

[[nodiscard]] inline Duration narrow_ceiling(const Settings& settings) {
  return std::min(settings.lease(), short_lease(settings) + 5 * settings.beat_interval() / 2);
}

// From the end of an ousted node's lease until later ranks may start.
[[nodiscard]] inline Duration lease_margin(const Settings& settings) {
  return settings.lease_with_margin() - settings.lease();
}

// Finds for how long a group of seats can extend a lease beyond the narrow ceiling. The roster is
// cut into *sectors* of consecutive seats, and the group must cover four of them, or fewer in a job
// of under eight voters. Any majority does, and a rack or a pair of nodes does not.
//
// A group that is broad enough for some number of voters is so for any smaller number.
class Breadth {
 public:
  explicit Breadth(uint32_t voters)
      : width_(std::bit_floor(std::max(voters / 8, 1U))), needed_(std::clamp(voters / 2, 2U, 4U)) {}

  // The seat backs the lease until then. The holder's own seat counts too.
  void add(NodeId seat, Time until) {
    Time& latest = sectors_[seat.value / width_];
    latest = std::max(latest, until);
  }

  // Until when enough sectors back it. Zero if too few do.
  [[nodiscard]] Time until() const {
    if (sectors_.size() < needed_) return {};
    std::vector<Time> ends;
    ends.reserve(sectors_.size());
    for (const auto& [sector, end] : sectors_) ends.push_back(end);
    std::ranges::sort(ends, std::greater());
    return ends[needed_ - 1];
  }

 private:
  uint32_t width_;
  uint32_t needed_;
  std::map<uint32_t, Time> sectors_;
};

}  // namespace pset
