#include "machines/casting.hpp"

namespace pset::drill {
namespace {

using Targets = std::vector<uint32_t>;

bool is_for_all_machines(const Event& event) {
  return event.cuts_network() || event.action == Action::kHeal || event.action == Action::kStorm;
}

}  // namespace

uint32_t CastingByPlan::node_of(const Event& event, uint32_t victim) const {
  const bool is_slot = hits_processes(event.action) || event.action == Action::kPublish;
  return is_slot ? plan_.node_of(victim) : victim;
}

Targets CastingByPlan::targets_on(const Event& event, uint32_t node) const {
  if (!hits_processes(event.action)) return {node};
  Targets slots = plan_.slots_of(node);
  if (event.victims.draws()) {
    std::erase_if(slots, [&](uint32_t slot) {
      return !plan_.alone[slot] || !survey_.applies(event.action, slot);
    });
    slots.resize(std::min<size_t>(slots.size(), 1));
  }
  return slots;
}

bool CastingByPlan::concerns(uint32_t occurrence) const {
  const Event& event = plan_.event_of(occurrence);
  const auto is_here = [&](uint32_t victim) { return plan_.site.owns(node_of(event, victim)); };
  return is_for_all_machines(event) || must_hit_coordinator(event.victims) ||
         std::ranges::any_of(foreseen_[occurrence], is_here);
}

void CastingByPlan::follow_rounds() {
  disks_.any_announces = true;
  find_coordinator();
}

void CastingByPlan::find_coordinator() {
  std::optional<uint32_t> found;
  for (const uint32_t node : cluster_.running_nodes()) {
    const auto status = survey_.status(node);
    if (status && status->self && status->coordinator == status->self) found = node;
  }
  // Daemons that are held at the gate are not asked.
  if (!disks_.syncs.is_reached()) coordinator_ = found;
}

bool CastingByPlan::is_ready(uint32_t occurrence) {
  if (needs_coordinator(plan_.event_of(occurrence).victims)) find_coordinator();
  return true;
}

void CastingByPlan::prefer_relays(const Event& event, Targets& victims) const {
  Targets relays;
  for (const uint32_t relay : survey_.relays()) {
    if (relay == coordinator_) continue;
    std::ranges::copy(targets_on(event, relay), std::back_inserter(relays));
  }
  for (uint32_t& victim : victims) {
    if (relays.empty() || !plan_.site.owns(node_of(event, victim))) continue;
    victim = relays.back();
    relays.pop_back();
  }
}

void CastingByPlan::mind_coordinator(const Event& event, uint32_t node, Targets& victims) const {
  if (must_hit_coordinator(event.victims)) {
    std::ranges::copy(targets_on(event, node), std::back_inserter(victims));
  } else if (needs_coordinator(event.victims)) {
    std::erase_if(victims, [&](uint32_t victim) { return node_of(event, victim) == node; });
  }
}

Result<std::optional<Targets>> CastingByPlan::choose(uint32_t occurrence) {
  const Event& event = plan_.event_of(occurrence);
  Targets victims = foreseen_[occurrence];
  if (is_for_all_machines(event) || event.action > Action::kRestart) {
    if (!needs_coordinator(event.victims) && !event.victims.relays) return victims;
  }
  if (event.victims.relays) prefer_relays(event, victims);
  if (coordinator_) mind_coordinator(event, *coordinator_, victims);
  // Another machine's victims never apply.
  std::erase_if(victims, [&](uint32_t victim) { return !survey_.applies(event.action, victim); });
  std::ranges::sort(victims);
  victims.erase(std::unique(victims.begin(), victims.end()), victims.end());
  // A restart also brings back processes that died alone.
  if (victims.empty() && event.action != Action::kRestart) return std::nullopt;
  return victims;
}

}  // namespace pset::drill
