#include "launch/pmi/process_mapping.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <span>

namespace pset::launch {
namespace {

struct Block {
  uint32_t first = 0;
  uint32_t nodes = 0;
  size_t ranks_each = 0;
};

using NodeRuns = std::span<const NodeMap::Run>;

// Ranks that were dealt out in turns repeat from where they come back to the first node.
NodeRuns one_turn(NodeRuns runs) {
  if (runs.empty()) return runs;
  const auto back = std::ranges::find(runs.subspan(1), 0, &NodeMap::Run::node);
  if (back == runs.end()) return runs;
  const auto last = runs.end() - 1;
  const NodeMap::Run& model = runs[last - back];  // of the last, which may be cut short
  const bool repeats = std::equal(back, last, runs.begin()) && last->node == model.node &&
                       last->ranks <= model.ranks;
  return repeats ? NodeRuns(runs.begin(), back) : runs;
}

std::vector<Block> blocks_of(NodeRuns runs) {
  std::vector<Block> blocks;
  for (const NodeMap::Run& run : runs) {
    if (!blocks.empty() && blocks.back().ranks_each == run.ranks &&
        blocks.back().first + blocks.back().nodes == run.node) {
      ++blocks.back().nodes;
    } else {
      blocks.push_back({run.node, 1, run.ranks});
    }
  }
  return blocks;
}

}  // namespace

std::optional<std::string> process_mapping(const NodeMap& nodes, size_t limit_bytes) {
  std::string text = "(vector";
  for (const Block& block : blocks_of(one_turn(nodes.runs()))) {
    text += fmt::format(",({},{},{})", block.first, block.nodes, block.ranks_each);
    if (text.size() + 1 >= limit_bytes) return std::nullopt;
  }
  return text + ')';
}

}  // namespace pset::launch
