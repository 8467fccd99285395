// Who tries to reach a late daemon directly. Observers pass it the coordinator's waves and pass on
// its replies, so they are its standby parents too, and no verdict rests on one link.
#pragma once

#include <vector>

#include "agreement/roster.hpp"
#include "agreement/wave.hpp"

namespace pset {

// Up to four daemons that are not late, far from `node` in the host list and, if there are enough,
// in other racks. The coordinator is not one. Two stay, so that slow links have time to open. Two
// change with the shift, so that a daemon which much of the job can't reach is still found.
[[nodiscard]] std::vector<NodeId> observers_of(const Roster& roster, const Bulletin& bulletin,
                                               NodeId coordinator, NodeId node);

// The late daemons that `observer` observes: two dozen at most.
[[nodiscard]] std::vector<NodeId> observed_by(const Roster& roster, const Bulletin& bulletin,
                                              NodeId coordinator, NodeId observer);

// The two dozen daemons from which a node's observers are drawn, the likeliest first.
[[nodiscard]] std::vector<NodeId> acquaintances_of(const Roster& roster, NodeId node);

// The daemons to which `node` keeps side paths, none of them `late`. They are the next two seats on
// either side, which are the likeliest to share its link, and four far ones that it would mostly
// observe, which outlive the loss of its rack.
[[nodiscard]] std::vector<NodeId> side_peers_of(const Roster& roster, const Bitmap& late,
                                                NodeId node);

}  // namespace pset
