// Where a scenario's nodes run: all on this machine, or dealt out over several.
#pragma once

#include "scenario/scenario.hpp"

namespace pset::drill {

// The first nodes are dealt out in blocks, and joiners one to each machine in turn.
[[nodiscard]] constexpr uint32_t machine_of(uint32_t node, uint32_t first_nodes,
                                            uint32_t machines) {
  return node < first_nodes ? uint64_t{node} * machines / first_nodes
                            : (node - first_nodes) % machines;
}

class Site {
 public:
  // One machine, with a loopback address for each node.
  Site() = default;
  // `machines` are IPv4 addresses, and this one is number `index`. Daemons listen above `port`.
  [[nodiscard]] static Result<Site> spread(std::vector<uint32_t> machines, uint32_t index,
                                           uint16_t port, const Scenario& scenario);

  [[nodiscard]] bool is_spread() const { return !ips_.empty(); }
  [[nodiscard]] uint32_t machines() const { return std::max<uint32_t>(ips_.size(), 1); }
  [[nodiscard]] uint32_t index() const { return index_; }
  [[nodiscard]] uint32_t machine_of(uint32_t node) const;
  [[nodiscard]] bool owns(uint32_t node) const { return machine_of(node) == index_; }
  [[nodiscard]] Address address(uint32_t node) const;

  // ---- Only if it is spread ----
  [[nodiscard]] uint32_t own_ip() const { return ips_[index_]; }
  [[nodiscard]] uint16_t first_daemon_port() const { return port_ + 1; }
  [[nodiscard]] uint16_t last_daemon_port() const;
  // The last machine, since the first has the job's first coordinator.
  [[nodiscard]] Address timekeeper() const;
  [[nodiscard]] uint32_t first_node_of(uint32_t machine) const;
  // All nodes of these machines, joiners too; ascending.
  [[nodiscard]] std::vector<uint32_t> nodes_of(const std::vector<uint32_t>& machines) const;
  // All nodes that share a machine with one of these.
  [[nodiscard]] std::vector<uint32_t> widen(const std::vector<uint32_t>& nodes) const;

 private:
  std::vector<uint32_t> ips_;
  uint32_t index_ = 0;
  uint16_t port_ = 0;
  uint32_t first_nodes_ = 0;
  uint32_t all_nodes_ = 0;
};

// Turns the machines that events name into nodes, and refuses events that the site can't play.
[[nodiscard]] Result<> place_events(Scenario& scenario, const Site& site);

}  // namespace pset::drill
