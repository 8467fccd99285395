// The events of a random scenario.
#pragma once

#include "plan/random.hpp"
#include "scenario/scenario.hpp"

namespace pset::drill {

// [[event]] tables for the sets and loads of generate_scenario(). All faults are over after 11 s.
[[nodiscard]] std::string generate_events(Random& random, const ClusterSpec& cluster);

}  // namespace pset::drill
