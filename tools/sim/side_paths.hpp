// One machine's end of wire/side_paths.hpp and wire/flap_notices.hpp, with its kernel's IPv6
// neighbours.
#pragma once

#include <map>
#include <set>

#include "base/arp.hpp"
#include "sim/network.hpp"

namespace pset::sim {

class Cluster;

class SidePaths {
 public:
  SidePaths(Cluster& cluster, Machine self) : cluster_(cluster), self_(self) {}

  void check(Machine peer);
  void probe(Machine peer);
  void nudge(Machine peer);
  void summon(Machine peer);
  // The carrier is lost now, and returns after `length`.
  void flap(Duration length);
  // A firewall drops all of its IPv6 packets.
  void bar_ipv6() { is_barred_ = true; }
  // The kernel drops its neighbour entries, as when it loses its carrier.
  void forget_neighbours() { resolved_at_.clear(); }

 private:
  [[nodiscard]] bool has_link_local() const;
  [[nodiscard]] bool shares_link(Machine peer) const;
  [[nodiscard]] bool is_resolved(Machine peer) const;
  // How long a packet to the peer waits for its address. A lost request is repeated late.
  [[nodiscard]] Duration resolve(Machine peer);
  void call(Machine peer);
  // A `held` connection passes a firewall that drops new ones.
  void knock(Machine peer, bool held = false);
  void answer_summons();
  // Runs `arrive` when a packet has made that way, unless it is lost.
  void travel(Machine from, Machine to, Timeline::Action arrive);
  // Returns an action that tells this incarnation of the daemon.
  [[nodiscard]] Timeline::Action telling(Machine peer, SideNews news);

  Cluster& cluster_;
  Machine self_;
  std::map<Machine, Time> resolved_at_;  // which may be yet to come
  std::set<Machine> held_;               // the peers to which it holds a connection
  Time returns_at_ = Time::min();        // its carrier, after the last flap
  Time burst_began_ = Time::min();
  int notices_ = 0;  // of flaps, in that burst
  bool is_barred_ = false;
};

}  // namespace pset::sim
