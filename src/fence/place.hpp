// A node's place in the tree of a world's fences. The tree never mends: a lost node ends its world.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "agreement/roster.hpp"
#include "directory/directory.hpp"

namespace pset::fence {

// A parent sends the whole result to each child, so few children beat a shallow tree.
constexpr size_t kFanout = 4;

struct Place {
  NodeId self;
  std::optional<Address> parent;
  std::vector<Address> children;
};

// Each subtree is a stretch of `nodes` with its root first, so a result is in their order.
// `nodes` must be sorted, and hold `self`.
[[nodiscard]] Place place_among(std::span<const NodeId> nodes, NodeId self, const Roster& roster,
                                size_t fanout = kFanout);
// The nodes of a set's members, sorted.
[[nodiscard]] std::vector<NodeId> nodes_of(const Members& members, const ProcessTable& processes);

}  // namespace pset::fence
