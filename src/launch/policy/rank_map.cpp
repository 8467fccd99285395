#include "launch/policy/rank_map.hpp"

#include <unordered_map>

namespace pset::launch {

NodeMap::NodeMap(const std::vector<Run>& runs) {
  std::unordered_map<uint32_t, uint32_t> numbers;
  for (const Run& run : runs) {
    const uint32_t node = numbers.try_emplace(run.node, numbers.size()).first->second;
    if (runs_.empty() || runs_.back().node != node) runs_.push_back({node});
    runs_.back().ranks += run.ranks;
    ranks_by_node_.resize(numbers.size());
    ranks_by_node_[node] += run.ranks;
    size_ += run.ranks;
  }
}

NodeMap::NodeMap(std::initializer_list<uint32_t> node_of_each_rank) {
  std::vector<Run> runs;
  for (const uint32_t node : node_of_each_rank) runs.push_back({node, 1});
  *this = NodeMap(runs);
}

uint32_t NodeMap::node_of(uint32_t rank) const {
  PSET_ASSERT(rank < size_);
  auto run = runs_.begin();
  for (; rank >= run->ranks; ++run) rank -= run->ranks;
  return run->node;
}

}  // namespace pset::launch
