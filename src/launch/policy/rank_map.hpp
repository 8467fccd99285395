// Which node has each rank of a world, as runs of ranks.
//
// Nodes are numbered from 0 in the order of their first ranks. One that takes over all of another's
// ranks thus takes its number too, and MPICH's mapping stays as short as it was.
#pragma once

#include <initializer_list>
#include <vector>

#include "base/codec.hpp"

namespace pset::launch {

class NodeMap {
 public:
  // So many ranks in a row are on that node.
  struct Run {
    uint32_t node = 0;
    uint32_t ranks = 0;

    bool operator==(const Run&) const = default;
    [[nodiscard]] bool valid() const { return ranks > 0; }
    static constexpr bool kPacked = true;
    PSET_FIELDS(node, ranks)
  };

  NodeMap() = default;
  // Both take nodes under any numbers.
  explicit NodeMap(const std::vector<Run>& runs);
  NodeMap(std::initializer_list<uint32_t> node_of_each_rank);

  // No two in a row have the same node.
  [[nodiscard]] const std::vector<Run>& runs() const { return runs_; }
  [[nodiscard]] uint32_t size() const { return size_; }
  [[nodiscard]] const std::vector<uint32_t>& ranks_by_node() const { return ranks_by_node_; }
  [[nodiscard]] uint32_t node_of(uint32_t rank) const;

 private:
  std::vector<Run> runs_;
  std::vector<uint32_t> ranks_by_node_;
  uint32_t size_ = 0;

 public:
  PSET_FIELDS(runs_, ranks_by_node_, size_)
};

}  // namespace pset::launch
