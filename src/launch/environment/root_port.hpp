// Where a world's rank 0 is told that it can listen.
#pragma once

#include "launch/policy/world.hpp"

namespace pset::launch {

// Every node draws the same. Nothing if rank 0's node is unknown.
[[nodiscard]] std::optional<uint16_t> root_port_of(const World& world);

// Whether rank 0 is ours, and could not listen there. Ask only while no rank runs.
[[nodiscard]] bool is_root_port_taken(const World& world);
// The same, but only if somebody listens there: the ranks' own closed connections keep it taken.
[[nodiscard]] bool has_root_port_a_listener(const World& world);

}  // namespace pset::launch
