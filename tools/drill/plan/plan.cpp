#include "plan/plan.hpp"

#include <algorithm>
#include <numeric>
#include <set>

#include "base/lists.hpp"
#include "base/runs.hpp"
#include "plan/isolation.hpp"
#include "plan/placement.hpp"

namespace pset::drill {
namespace {

// Adds a set of the drill's own, under a name that the scenario has not taken.
uint32_t add_own_set(Plan& plan, PlannedSet set) {
  while (std::ranges::count(plan.sets, set.name, &PlannedSet::name) > 0) set.name.push_back('_');
  plan.sets.push_back(std::move(set));
  return plan.sets.size() - 1;
}

// One of `sets` if it follows all the others, or else a new union of them.
uint32_t group_for(Plan& plan, const std::vector<uint32_t>& sets) {
  for (const uint32_t candidate : sets) {
    const std::vector<uint32_t> leaves = leaves_of(plan.sets, candidate);
    const auto covered = [&](uint32_t set) {
      return std::ranges::includes(leaves, leaves_of(plan.sets, set));
    };
    if (std::ranges::all_of(sets, covered)) return candidate;
  }
  return add_own_set(plan, {fmt::format("rebuild.{}", plan.groups.size()), SetKind::kUnion, sets});
}

void fill_unions(Plan& plan) {
  plan.first_members.resize(plan.sets.size());
  for (uint32_t set = 0; set < plan.sets.size(); ++set) {
    if (plan.sets[set].kind != SetKind::kUnion) continue;
    std::set<uint32_t> slots;
    for (const uint32_t parent : plan.sets[set].parents) {
      slots.insert(plan.first_members[parent].begin(), plan.first_members[parent].end());
    }
    plan.first_members[set].assign(slots.begin(), slots.end());
  }
}

std::vector<Occurrence> schedule(const std::vector<Event>& events) {
  std::vector<Occurrence> occurrences;
  for (uint32_t index = 0; index < events.size(); ++index) {
    for (uint32_t time = 0; time < events[index].repeat; ++time) {
      occurrences.push_back({index, events[index].at + events[index].every * time});
    }
  }
  std::ranges::stable_sort(occurrences, {}, &Occurrence::at);
  return occurrences;
}

}  // namespace

std::vector<uint32_t> sequence(uint32_t first, uint32_t count) {
  std::vector<uint32_t> numbers(count);
  std::iota(numbers.begin(), numbers.end(), first);
  return numbers;
}

std::vector<uint32_t> leaves_of(const std::vector<PlannedSet>& sets, uint32_t set) {
  std::vector<uint32_t> leaves;
  std::set<uint32_t> open = {set};
  while (!open.empty()) {
    // Parents come before their unions, so the highest is never met again.
    const uint32_t highest = open.extract(*open.rbegin()).value();
    if (sets[highest].kind != SetKind::kUnion) leaves.push_back(highest);
    open.insert(sets[highest].parents.begin(), sets[highest].parents.end());
  }
  std::ranges::reverse(leaves);
  return leaves;
}

std::vector<uint32_t> Plan::slots_of(uint32_t node) const {
  const uint32_t count = scenario.cluster.processes_per_node;
  return sequence(node * count, count);
}

std::string Plan::complaint(uint32_t occurrence, std::string_view cause) const {
  const Event& event = event_of(occurrence);
  return fmt::format("{}: do: {} at {:g} s could not be made to happen: {}", event.origin,
                     name_of(event.action), to_seconds(occurrences[occurrence].at), cause);
}

std::string Plan::layout() const {
  const ClusterSpec& cluster = scenario.cluster;
  std::string text = "startup_limit = \"600s\"\n";
  if (cluster.spare_nodes > 0) {
    text += fmt::format("spares = \"{}-{}\"\n", cluster.working_processes(),
                        cluster.first_nodes() * cluster.processes_per_node - 1);
  }
  for (uint32_t set = 0; set < first_members.size(); ++set) {
    text += fmt::format("\n[[set]]\nname = \"{}\"\n", sets[set].name);
    if (sets[set].kind == SetKind::kUnion) {
      std::vector<std::string> names;
      for (const uint32_t parent : sets[set].parents) names.push_back(sets[parent].name);
      text += fmt::format("union = [\"{}\"]\n", fmt::join(names, "\", \""));
    } else {
      text += fmt::format("ranks = \"{}\"\non_failure = \"{}\"\n",
                          format_ranges(to_runs(first_members[set])),
                          scenario.sets[set].shrinks ? "shrink" : "replace");
    }
  }
  return text;
}

Result<Plan> make_plan(Scenario scenario, bool all_alone, Site site) {
  if (const auto fits = place_events(scenario, site); !fits) return tl::unexpected(fits.error());
  auto members = place_sets(scenario);
  if (!members) return tl::unexpected(members.error());
  Plan plan;
  plan.site = std::move(site);
  plan.first_members = std::move(*members);
  for (const SetSpec& set : scenario.sets) plan.sets.push_back({set.name, set.kind, set.parents});
  for (const auto& sets : scenario.rebuilds) add_once(plan.groups, group_for(plan, sets));
  fill_unions(plan);
  if (std::ranges::count(scenario.loads, LoadOp::kCreateDelete, &Load::op) > 0) {
    for (uint32_t number = 0; number < kScratchNames; ++number) {
      add_own_set(plan, {fmt::format("scratch.{}", number), SetKind::kScratch, {}});
    }
  }
  plan.occurrences = schedule(scenario.events);
  plan.scenario = std::move(scenario);
  plan.alone = choose_lone_slots(plan);
  if (all_alone) plan.alone.assign(plan.alone.size(), true);
  return plan;
}

}  // namespace pset::drill
