// Who tries to reach a late daemon directly. Observers pass it the coordinator's waves and pass on
// its replies, so they are its standby parents too, and no verdict rests on one link.
#pragma once

#include <vector>

#include "agreement/roster.hpp"

namespace pset {

// Up to three daemons that are not late, far from `node` in the host list and, if there are any,
// in other racks. The coordinator is not one.
[[nodiscard]] std::vector<NodeId> observers_of(const Roster& roster, const Bitmap& late,
                                               NodeId coordinator, NodeId node);

// The late daemons that `observer` observes: two dozen at most.
[[nodiscard]] std::vector<NodeId> observed_by(const Roster& roster, const Bitmap& late,
                                              NodeId coordinator, NodeId observer);

}  // namespace pset
