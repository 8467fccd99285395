// Whether the job can do without some nodes.
#pragma once

#include "planning/spares.hpp"
#include "planning/startup.hpp"

namespace pset {

// Those who must make way.
[[nodiscard]] std::vector<ProcessId> members_on(const Bitmap& nodes, const Directory& directory);

// Whether a set would drop the node's members, rather than replace them.
[[nodiscard]] bool would_shrink(NodeId node, const Directory& directory);

// Rehearses the repair, without the spares of late nodes. Fails if more ranks would be vacant for
// it, or a set empty, among the sets that exist and those that wait for their ranks.
[[nodiscard]] Result<> check_drain(const Bitmap& nodes, const Directory& directory,
                                   const Startup& startup, const SparePicker& spares,
                                   Duration wall_time, Effort& spent);
// The same for a retirement, which also takes the supervisors that wait for results.
[[nodiscard]] Result<> check_dispensable(const Bitmap& nodes, const Directory& directory,
                                         Duration wall_time, const Bitmap& late = {});

}  // namespace pset
