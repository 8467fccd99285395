#include "scenario/scenario.hpp"

#include <algorithm>
#include <cmath>

namespace pset::drill {
namespace {

constexpr uint32_t kLeastSpareNodes = 20;

// Numbers below `before` wrap into `after`; those above belong to joiners and keep their offset.
void wrap(std::vector<uint32_t>& numbers, uint32_t before, uint32_t after) {
  for (uint32_t& number : numbers) {
    number = number < before ? number % after : number - before + after;
  }
}

uint32_t rack_count(const ClusterSpec& cluster) {
  return cluster.rack_of(cluster.first_nodes() - 1) + 1;
}

}  // namespace

uint32_t Scenario::all_nodes() const {
  uint32_t total = cluster.first_nodes();
  for (const Event& event : events) {
    if (event.action == Action::kJoin) total += event.count * event.repeat;
  }
  return total;
}

Scenario scaled(Scenario scenario, uint32_t nodes) {
  const ClusterSpec before = scenario.cluster;
  ClusterSpec& after = scenario.cluster;
  const double factor = static_cast<double>(nodes) / before.nodes;
  after.nodes = nodes;
  after.spare_nodes = std::max<uint32_t>(std::lround(before.spare_nodes * factor),
                                         std::min(before.spare_nodes, kLeastSpareNodes));
  for (SetSpec& set : scenario.sets) set.sample = std::min(set.sample, after.working_processes());
  for (Load& load : scenario.loads) load.rate_per_s *= factor;
  wrap(scenario.expect.may_evict_nodes, before.first_nodes(), after.first_nodes());
  for (Event& event : scenario.events) {
    wrap(event.from_nodes, before.first_nodes(), after.first_nodes());
    wrap(event.victims.except_racks, rack_count(before), rack_count(after));
    if (event.victims.kind == Selector::Kind::kRacks) {
      wrap(event.victims.numbers, rack_count(before), rack_count(after));
    } else {
      wrap(event.victims.numbers, before.first_nodes(), after.first_nodes());
    }
  }
  return scenario;
}

}  // namespace pset::drill
