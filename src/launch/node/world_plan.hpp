// The options of one declared world on this node.
#pragma once

#include "directory/world_terms.hpp"
#include "launch/policy/options.hpp"

namespace pset::launch {

// The launcher's own plan, in which each of the world's terms has taken its flag's place. It has no
// program if the launcher was given none for that world.
[[nodiscard]] Plan plan_for_world(const Plan& node, const WorldTerms& terms);

}  // namespace pset::launch
