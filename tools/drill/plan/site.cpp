#include "plan/site.hpp"

#include "base/address.hpp"
#include "plan/victims.hpp"
#include "rig/firewall.hpp"

namespace pset::drill {
namespace {

// Outgoing connections take no port below this, so cuts can tell a daemon's packets by port.
constexpr uint32_t kPortLimit = 16384;

uint32_t divide_up(uint64_t number, uint32_t by) { return (number + by - 1) / by; }

}  // namespace

Result<Site> Site::spread(std::vector<uint32_t> machines, uint32_t index, uint16_t port,
                          const Scenario& scenario) {
  if (index >= machines.size()) {
    return fail(PSET_BAD_ARGUMENT, "--index {} is not among {} machines", index, machines.size());
  }
  Site site;
  site.ips_ = std::move(machines);
  site.index_ = index;
  site.port_ = port;
  site.first_nodes_ = scenario.cluster.first_nodes();
  site.all_nodes_ = scenario.all_nodes();
  if (site.first_nodes_ < site.machines()) {
    return fail(PSET_BAD_ARGUMENT, "{} nodes leave some of {} machines without one",
                site.first_nodes_, site.machines());
  }
  if (port + divide_up(site.all_nodes_, site.machines()) + 1 >= kPortLimit) {
    return fail(PSET_BAD_ARGUMENT, "--port {} leaves too few ports below {}", port, kPortLimit);
  }
  return site;
}

uint32_t Site::machine_of(uint32_t node) const {
  return drill::machine_of(node, first_nodes_, machines());
}

uint32_t Site::first_node_of(uint32_t machine) const {
  return divide_up(uint64_t{machine} * first_nodes_, machines());
}

Address Site::address(uint32_t node) const {
  if (!is_spread()) return make_address(loopback_address(node), kDefaultPort);
  const uint32_t machine = machine_of(node);
  const uint32_t place = node < first_nodes_
                             ? node - first_node_of(machine)
                             : first_node_of(1) + (node - first_nodes_) / machines();
  return make_address(ips_[machine], first_daemon_port() + place);
}

uint16_t Site::last_daemon_port() const {
  return port_ + first_node_of(1) + divide_up(all_nodes_ - first_nodes_, machines());
}

Address Site::timekeeper() const { return make_address(ips_.back(), port_); }

std::vector<uint32_t> Site::nodes_of(const std::vector<uint32_t>& machines) const {
  std::vector<bool> wanted(ips_.size());
  for (const uint32_t machine : machines) wanted[machine] = true;
  std::vector<uint32_t> nodes;
  for (uint32_t node = 0; node < all_nodes_; ++node) {
    if (wanted[machine_of(node)]) nodes.push_back(node);
  }
  return nodes;
}

std::vector<uint32_t> Site::widen(const std::vector<uint32_t>& nodes) const {
  std::vector<uint32_t> machines = nodes;
  for (uint32_t& number : machines) number = machine_of(number);
  return nodes_of(machines);
}

Result<> place_events(Scenario& scenario, const Site& site) {
  for (Event& event : scenario.events) {
    const std::vector<uint32_t>& machines = event.victims.machines;
    if (!site.is_spread()) {
      if (machines.empty() && !event.outside) continue;
      return fail(PSET_BAD_ARGUMENT, "{}: {}: needs --machines", event.origin,
                  event.outside ? "outside_s" : "machines");
    }
    if (event.carrier_lost) {
      return fail(PSET_BAD_ARGUMENT, "{}: carrier_lost: works only without --machines",
                  event.origin);
    }
    if (event.cuts_network() && (needs_coordinator(event.victims) || event.victims.relays ||
                                 event.during != During::kAnyTime || event.over != Nanos{})) {
      return fail(PSET_BAD_ARGUMENT,
                  "{}: do: all machines make a cut together, so it can't depend on the "
                  "coordinator, on relays, on during or on over_s",
                  event.origin);
    }
    event.from_nodes = site.widen(event.from_nodes);
    if (machines.empty()) continue;
    if (std::ranges::max(machines) >= site.machines()) {
      return fail(PSET_BAD_ARGUMENT, "{}: machines: {} is not among {} machines", event.origin,
                  std::ranges::max(machines), site.machines());
    }
    event.victims.numbers = site.nodes_of(machines);
  }
  return {};
}

}  // namespace pset::drill
