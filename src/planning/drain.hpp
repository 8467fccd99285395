// Whether the job can do without some nodes.
#pragma once

#include "planning/spares.hpp"
#include "planning/startup.hpp"

namespace pset {

// Those who must make way.
[[nodiscard]] std::vector<ProcessId> members_on(const Bitmap& nodes, const Directory& directory);

// Rehearses the repair. Fails if it would leave one of their ranks vacant, or a set empty.
[[nodiscard]] Result<> check_drain(const Bitmap& nodes, const Directory& directory,
                                   const Startup& startup, SparePicker spares, Duration wall_time,
                                   Effort& spent);
// The same, away from the coordinator.
[[nodiscard]] Result<> check_drain(const Bitmap& nodes, const Directory& directory,
                                   Duration wall_time);

}  // namespace pset
