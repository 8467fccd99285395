#include "fence/place.hpp"

#include <algorithm>

namespace pset::fence {
namespace {

using Subtree = std::span<const NodeId>;

std::vector<Subtree> branches_of(Subtree tree, size_t fanout) {
  std::vector<Subtree> branches;
  Subtree rest = tree.subspan(1);
  for (size_t left = fanout; !rest.empty(); --left) {
    const size_t size = (rest.size() + left - 1) / left;
    branches.push_back(rest.first(size));
    rest = rest.subspan(size);
  }
  return branches;
}

}  // namespace

Place place_among(std::span<const NodeId> nodes, NodeId self, const Roster& roster, size_t fanout) {
  Place place{.self = self};
  while (nodes.front() != self) {
    place.parent = roster.host(nodes.front()).address;
    const std::vector<Subtree> branches = branches_of(nodes, fanout);
    nodes = *std::ranges::find_if(branches, [&](Subtree branch) { return self <= branch.back(); });
  }
  for (const Subtree branch : branches_of(nodes, fanout)) {
    place.children.push_back(roster.host(branch.front()).address);
  }
  return place;
}

std::vector<NodeId> nodes_of(const Set& set, const Directory& directory) {
  std::vector<NodeId> nodes;
  for_each_number(set.members.runs(), [&](uint32_t id) {
    const std::optional<ProcessRecord> member = directory.process(ProcessId(id));
    if (member && (nodes.empty() || nodes.back() != member->node)) nodes.push_back(member->node);
  });
  std::ranges::sort(nodes);
  nodes.erase(std::unique(nodes.begin(), nodes.end()), nodes.end());
  return nodes;
}

}  // namespace pset::fence
