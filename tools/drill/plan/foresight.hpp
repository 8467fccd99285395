// Victims for machines that must agree on them without talking.
#pragma once

#include "plan/plan.hpp"

namespace pset::drill {

// For each occurrence, the nodes or slots that it hits as far as the plan alone tells. Sets are
// taken to keep their first members, and nothing is known of the coordinator or of relays: an event
// on the coordinator alone has no victim here. A cut, and a fault from outside, take whole
// machines, and their `count` or `fraction` is of machines.
[[nodiscard]] Result<std::vector<std::vector<uint32_t>>> foresee_victims(const Plan& plan);

}  // namespace pset::drill
