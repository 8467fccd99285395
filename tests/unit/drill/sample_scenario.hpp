// The start of a scenario, for tests to add to.
#pragma once

#include <string>

#include "plan/plan.hpp"

namespace pset::drill {

// Its 14 lines leave half of the working processes to further sets.
inline const std::string kHead = R"(name = "test"
seed = 1
duration_s = 30

[cluster]
nodes = 100
spare_nodes = 30
processes_per_node = 4
nodes_per_rack = 10

[[set]]
name = "ocean"
share = 0.5

)";

// Throws with the parser's message.
inline Scenario scenario_with(const std::string& tail) {
  auto scenario = parse_scenario(kHead + tail, "s.toml");
  if (!scenario) throw std::runtime_error(scenario.error().message);
  return *scenario;
}

inline Plan plan_with(const std::string& tail) { return make_plan(scenario_with(tail)).value(); }

inline std::string event(const std::string& action, const std::string& keys) {
  return fmt::format("[[event]]\nat_s = 1\ndo = \"{}\"\n{}\n", action, keys);
}

}  // namespace pset::drill
