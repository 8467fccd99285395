// One daemon's idle second links, as in psetd's Standby.
#pragma once

#include <map>

#include "sim/network.hpp"

namespace pset::sim {

class Cluster;

class StandbyLinks {
 public:
  StandbyLinks(Cluster& cluster, Machine self) : cluster_(cluster), self_(self) {}

  // A parent's beat has passed between the two. Only one that `can_open` gets a new standby.
  void tend(Machine peer, bool can_open);
  void nudge(Machine peer);
  void clear() { links_.clear(); }

  [[nodiscard]] Time acknowledged_at(Machine peer) const;
  // For how long the answer to a nudge is overdue.
  [[nodiscard]] Duration silence(Machine peer) const;

 private:
  struct Standby {
    Incarnation peer;
    Time tended_at{};
    Time acknowledged_at{};
    Time answer_due = kNever;
    uint32_t in_flight = 0;
  };

  Cluster& cluster_;
  Machine self_;
  std::map<Machine, Standby> links_;
};

}  // namespace pset::sim
