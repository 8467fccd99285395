// The rank numbers of programs that are linked to the MPI library. To its peers' MPI a number that
// has died is dead for good, so each start of a node's ranks takes a block of numbers that no other
// start has had. A block's ranks share memory, so they are used together and go together.
#pragma once

#include <map>

#include "directory/process_table.hpp"

namespace pset {

class Blocks {
 public:
  // The layout's ranks that are asked for and have never been used, and new numbers for the rest.
  [[nodiscard]] Runs choose(const Run& asked, const ProcessTable& processes,
                            uint32_t layout_ranks) const;
  // It takes the place of its node's last one.
  void grant(const Block& block, uint32_t layout_ranks);
  void note_attach(NodeId node, Label label);

  // Of the node's last block.
  [[nodiscard]] std::vector<uint32_t> numbers_on(NodeId node) const;
  [[nodiscard]] bool holds(NodeId node, Label label) const;
  // Some of that block's ranks have yet to attach.
  [[nodiscard]] bool is_starting(NodeId node) const;
  // Whether that block's launcher runs the set.
  [[nodiscard]] bool runs(NodeId node, const std::string& set) const;
  // Whether the other nodes' launchers of the same set have the same terms.
  [[nodiscard]] bool agrees(NodeId node, const BlockTerms& terms) const;

 private:
  struct Current {
    Runs numbers;
    uint32_t awaited = 0;
    BlockTerms terms;
    PSET_FIELDS(numbers, awaited, terms)
  };

  std::map<NodeId, Current> current_;
  RunTable<uint32_t> granted_;  // 1 for the id of each of the layout's ranks that a block has had
  uint32_t beyond_layout_ = 0;  // how many further numbers blocks have had

 public:
  PSET_FIELDS(current_, granted_, beyond_layout_)
};

}  // namespace pset
