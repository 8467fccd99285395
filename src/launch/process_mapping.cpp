#include "launch/process_mapping.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <unordered_map>

namespace pset::launch {
namespace {

struct Block {
  uint32_t first = 0;
  uint32_t nodes = 0;
  size_t ranks_each = 0;
};

// Ranks that were dealt out in turns repeat from where they come back to the first node.
std::span<const uint32_t> one_turn(std::span<const uint32_t> nodes) {
  const auto away = std::ranges::find_if(nodes, [&](uint32_t node) { return node != nodes[0]; });
  const auto back = std::find(away, nodes.end(), nodes[0]);
  return std::equal(back, nodes.end(), nodes.begin()) ? std::span(nodes.begin(), back) : nodes;
}

std::vector<Block> blocks_of(std::span<const uint32_t> nodes) {
  std::vector<Block> blocks;
  for (size_t rank = 0, end = 0; rank < nodes.size(); rank = end) {
    while (end < nodes.size() && nodes[end] == nodes[rank]) ++end;
    if (!blocks.empty() && blocks.back().ranks_each == end - rank &&
        blocks.back().first + blocks.back().nodes == nodes[rank]) {
      ++blocks.back().nodes;
    } else {
      blocks.push_back({nodes[rank], 1, end - rank});
    }
  }
  return blocks;
}

}  // namespace

std::vector<uint32_t> renumber_nodes(std::vector<uint32_t> nodes) {
  std::unordered_map<uint32_t, uint32_t> numbers;
  for (uint32_t& node : nodes) node = numbers.try_emplace(node, numbers.size()).first->second;
  return nodes;
}

std::optional<std::string> process_mapping(std::span<const uint32_t> nodes, size_t limit_bytes) {
  std::string text = "(vector";
  for (const Block& block : blocks_of(one_turn(nodes))) {
    text += fmt::format(",({},{},{})", block.first, block.nodes, block.ranks_each);
    if (text.size() + 1 >= limit_bytes) return std::nullopt;
  }
  return text + ')';
}

}  // namespace pset::launch
