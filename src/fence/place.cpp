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

std::vector<NodeId> nodes_of(const Members& members, const ProcessTable& processes) {
  std::vector<NodeId> nodes;
  const auto add = [&](ProcessId id) {
    const std::optional<ProcessRecord> member = processes.find(id);
    if (member && (nodes.empty() || nodes.back() != member->node)) nodes.push_back(member->node);
  };
  // Among ids in a row, the node changes only where the process table begins a run.
  const auto add_runs = [&](WordNumber word, uint32_t from, uint32_t to) {
    const uint64_t starts = processes.encoded().origins.starts(word);
    add(id_at(word, from));
    for (uint64_t bits = starts & bits_between(from + 1, to); bits != 0; bits &= bits - 1)
      add(id_at(word, std::countr_zero(bits)));
  };
  for (const Run& run : members.runs()) {
    if (run.stride == 1 && run.first != 0) {
      for_each_word(ProcessId(run.first), run.count, add_runs);
    } else {
      for_each_number({&run, 1}, [&](uint32_t id) { add(ProcessId(id)); });
    }
  }
  std::ranges::sort(nodes);
  nodes.erase(std::unique(nodes.begin(), nodes.end()), nodes.end());
  return nodes;
}

}  // namespace pset::fence
