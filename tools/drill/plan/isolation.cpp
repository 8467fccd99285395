#include "plan/isolation.hpp"

#include "plan/random.hpp"
#include "plan/victims.hpp"

namespace pset::drill {
namespace {

constexpr size_t kSmallJob = 256;      // processes
constexpr size_t kStandIns = 8;        // for each event, at least
constexpr size_t kMostStandIns = 512;  // for each event
constexpr size_t kLoneSpares = 4;
constexpr size_t kMostLoneSpares = 1024;
// An event that takes whole nodes needs no isolation to be exact, so it gets it only up to here.
constexpr size_t kMostForWholeNodes = 4096;

void mark(std::vector<bool>& alone, const std::vector<uint32_t>& slots) {
  for (const uint32_t slot : slots) alone[slot] = true;
}

void isolate_whole_nodes(const Plan& plan, const Selector& selector, std::vector<bool>& alone) {
  std::vector<uint32_t> slots;
  for (uint32_t slot = 0; slot < alone.size(); ++slot) {
    if (may_name(selector, plan.scenario.cluster, plan.node_of(slot))) slots.push_back(slot);
  }
  if (slots.size() <= kMostForWholeNodes) mark(alone, slots);
}

// Any node may turn out to be a relay or the coordinator, so each needs victims to offer.
void isolate_on_every_node(const Plan& plan, const std::vector<uint32_t>& pool, size_t each,
                           std::vector<bool>& alone) {
  std::vector<size_t> taken(plan.scenario.all_nodes());
  for (const uint32_t slot : pool) {
    if (taken[plan.node_of(slot)]++ < each) alone[slot] = true;
  }
}

// False if there were too few to have stand-ins.
bool isolate_draws(const Plan& plan, const Event& event, Random random, std::vector<bool>& alone) {
  const Selector& selector = event.victims;
  std::vector<uint32_t> pool =
      selector.set ? plan.first_members[*selector.set] : sequence(0, alone.size());
  const size_t wanted = wanted_count(selector, pool.size()) * event.repeat;
  if (selector.relays || selector.coordinator == Selector::Coordinator::kIncluded) {
    // One node in 32 is a relay at the least.
    const size_t each = selector.relays ? 1 + wanted * 32 / plan.scenario.cluster.nodes : 1;
    isolate_on_every_node(plan, pool, std::max<size_t>(each, std::min(event.repeat, 4U)), alone);
  }
  std::erase_if(pool, [&](uint32_t slot) { return alone[slot]; });
  const size_t with_stand_ins = wanted + std::clamp(wanted, kStandIns, kMostStandIns);
  mark(alone, random.sample(pool, with_stand_ins));
  return pool.size() >= with_stand_ins;
}

}  // namespace

std::vector<bool> choose_lone_slots(const Plan& plan) {
  const Scenario& scenario = plan.scenario;
  const ClusterSpec& cluster = scenario.cluster;
  std::vector<bool> alone(size_t{scenario.all_nodes()} * cluster.processes_per_node);
  if (std::ranges::none_of(scenario.events, hits_processes, &Event::action)) return alone;
  if (alone.size() <= kSmallJob) return std::vector<bool>(alone.size(), true);

  const Random random(scenario.seed);
  size_t lone_spares = kLoneSpares;
  for (size_t index = 0; index < scenario.events.size(); ++index) {
    const Event& event = scenario.events[index];
    if (!hits_processes(event.action)) continue;
    if (event.victims.draws()) {
      // The victims in a small set will be the spares that have come into it.
      if (!isolate_draws(plan, event, random.stream("alone", index), alone)) {
        lone_spares = kMostLoneSpares;
      }
    } else {
      isolate_whole_nodes(plan, event.victims, alone);
    }
  }
  const size_t spares = size_t{cluster.spare_nodes} * cluster.processes_per_node;
  mark(alone, sequence(cluster.working_processes(), std::min(spares, lone_spares)));
  return alone;
}

}  // namespace pset::drill
