// Checks the requests that start, end or move a declared world, and works out their epochs.
#pragma once

#include "planning/effort.hpp"
#include "planning/spares.hpp"
#include "planning/startup.hpp"

namespace pset {

// Makes the world's set from spare slots, on as few nodes as it can. The change is empty if the job
// has inherited that very world.
[[nodiscard]] Result<Change> plan_start(const StartWorld& start, const Directory& directory,
                                        const Startup& startup, SparePicker spares, Effort& spent);

// Takes the world's slots out of every set, and makes them spares. The world's own sets are
// deleted, unless a union outside the world follows them. A launcher's repeat gives an empty
// change.
[[nodiscard]] Result<Change> plan_world_end(const EndWorld& ending, const Directory& directory,
                                            const Startup& startup, Effort& spent);

// The same in one epoch for several worlds, each of which must have its set and no end yet.
[[nodiscard]] Change plan_world_ends(std::span<const EndWorld> endings, const Directory& directory,
                                     const Startup& startup, Effort& spent);

// Gives the ranks that a running world has on the node to spares on nodes that it has never
// suspected. Its slots there become spares, so a world that always fails uses up none.
[[nodiscard]] Result<Change> plan_swap(const Swap& swap, NodeId node, const Directory& directory,
                                       const Startup& startup, SparePicker spares, Effort& spent);

// Whether some other world, which has not ended, has been swapped off the node.
[[nodiscard]] bool is_suspected_by_another(NodeId node, const std::string& world,
                                           const Directory& directory);

}  // namespace pset
