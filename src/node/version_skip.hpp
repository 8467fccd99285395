// Where version numbers go on after commits may have been lost.
//
// The lost entries may hold an earlier skip, of which no disk shows a trace. So a skip takes a
// *row* of a million numbers that follows from its coordinator's clock and seat alone.
#pragma once

#include "agreement/entry.hpp"
#include "directory/change.hpp"

namespace pset {

// `wall_time` is the time since the Unix epoch.
[[nodiscard]] VersionSkip skip_versions(const Genesis& genesis, NodeId coordinator,
                                        Duration wall_time);

}  // namespace pset
