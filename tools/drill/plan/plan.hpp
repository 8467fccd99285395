// Everything about a run that follows from its scenario and seed alone, so that every machine that
// works it out gets the same answer.
//
// A *slot* is a place for a simulated process: node * processes_per_node + its number on the node.
// It is the process's rank in the launch, and outlives the processes that fill it.
#pragma once

#include <string>
#include <vector>

#include "plan/site.hpp"

namespace pset::drill {

constexpr uint32_t kScratchNames = 64;

struct PlannedSet {
  std::string name;
  SetKind kind = SetKind::kShare;
  std::vector<uint32_t> parents;
  PSET_FIELDS(name, kind, parents)
};

// One time that an event happens.
struct Occurrence {
  uint32_t event = 0;  // position in Scenario::events
  Nanos at{};
};

struct Plan {
  Scenario scenario;
  Site site;
  // The scenario's sets, then the unions that its rebuilds need, then create_delete's names.
  std::vector<PlannedSet> sets;
  std::vector<std::vector<uint32_t>> first_members;  // slots, ascending, for the layout's sets
  std::vector<uint32_t> groups;                      // the sets on which meetings are held
  std::vector<Occurrence> occurrences;               // by time, then in file order
  std::vector<bool> alone;                           // by slot: it has its own OS process

  [[nodiscard]] const Event& event_of(uint32_t occurrence) const {
    return scenario.events[occurrences[occurrence].event];
  }
  [[nodiscard]] uint32_t node_of(uint32_t slot) const {
    return slot / scenario.cluster.processes_per_node;
  }
  [[nodiscard]] std::vector<uint32_t> slots_of(uint32_t node) const;
  // Says where the occurrence is in its file, and that it could not be made to happen.
  [[nodiscard]] std::string complaint(uint32_t occurrence, std::string_view cause) const;
  // The layout file for `pset init`.
  [[nodiscard]] std::string layout() const;
};

// With `all_alone`, every simulated process has its own OS process.
[[nodiscard]] Result<Plan> make_plan(Scenario scenario, bool all_alone = false, Site site = {});

// The share and sample sets that `set` is made of.
[[nodiscard]] std::vector<uint32_t> leaves_of(const std::vector<PlannedSet>& sets, uint32_t set);

// first, first + 1, ...: `count` numbers.
[[nodiscard]] std::vector<uint32_t> sequence(uint32_t first, uint32_t count);

}  // namespace pset::drill
