// One machine's end of the side paths in wire/side_paths.hpp, with its kernel's IPv6 neighbours.
#pragma once

#include <map>

#include "base/arp.hpp"
#include "sim/network.hpp"

namespace pset::sim {

class Cluster;

class SidePaths {
 public:
  SidePaths(Cluster& cluster, Machine self) : cluster_(cluster), self_(self) {}

  void check(Machine peer);
  void probe(Machine peer);
  // The kernel drops its neighbour entries, as when it loses its carrier.
  void forget_neighbours() { resolved_at_.clear(); }

 private:
  [[nodiscard]] bool has_link_local() const;
  [[nodiscard]] bool shares_link(Machine peer) const;
  [[nodiscard]] bool is_resolved(Machine peer) const;
  // How long a packet to the peer waits for its address. A lost request is repeated late.
  [[nodiscard]] Duration resolve(Machine peer);
  void call(Machine peer);
  void knock(Machine peer);
  // Runs `arrive` when a packet has made that way, unless it is lost.
  void travel(Machine from, Machine to, Timeline::Action arrive);
  // Returns an action that tells this incarnation of the daemon.
  [[nodiscard]] Timeline::Action telling(Machine peer, SideNews news);

  Cluster& cluster_;
  Machine self_;
  std::map<Machine, Time> resolved_at_;  // which may be yet to come
};

}  // namespace pset::sim
