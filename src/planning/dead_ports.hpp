// Tells a node's own dead network port from an outage of the network. A launcher sees only its own
// port, so it asks for a Swap each second while that is down, and the coordinator compares them.
#pragma once

#include <functional>
#include <string_view>

#include "directory/directory.hpp"

namespace pset {

// The reason of such a Swap begins so, and the port's name follows.
constexpr std::string_view kDeadPortReason = "its ranks have lost the network port ";

// Reports are gathered in rounds, and judged when two rounds in a row have the same nodes. So a
// flap is not judged, and neither is an outage while its ports are still going or coming back.
class DeadPorts {
 public:
  static constexpr Duration kRound = std::chrono::seconds(3);
  // Fails with PSET_CONFLICT unless all of those nodes should be swapped.
  using Judge = std::function<Result<>(const Bitmap& nodes)>;

  // Succeeds if the node should be swapped. It fails with PSET_CONFLICT if the node must stay for
  // now, and with PSET_NOT_FOUND while there is no verdict. `judge` is called once a round at most.
  [[nodiscard]] Result<> report(NodeId node, Time now, const Judge& judge);

 private:
  Time round_ends_at_;
  Bitmap this_round_;
  Bitmap last_round_;
  std::optional<Result<>> verdict_;  // on the nodes of the last round
};

// Fails with PSET_CONFLICT if they are most of some world's nodes, or if no world has another node
// to compare them with. The spares' ports are then no likelier to work.
[[nodiscard]] Result<> check_isolated(const Bitmap& nodes, const Directory& directory);

}  // namespace pset
