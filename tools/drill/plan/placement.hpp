// Which slots each set has at the start.
#pragma once

#include "scenario/scenario.hpp"

namespace pset::drill {

// Ascending slots for each of the scenario's sets; none for a union. Fails if there are more share
// sets than working processes.
[[nodiscard]] Result<std::vector<std::vector<uint32_t>>> place_sets(const Scenario& scenario);

}  // namespace pset::drill
