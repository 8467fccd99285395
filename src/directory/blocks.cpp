#include "directory/blocks.hpp"

#include <algorithm>

#include "directory/needs.hpp"

namespace pset {

Runs Blocks::choose(const Run& asked, const ProcessTable& processes, uint32_t layout_ranks) const {
  std::vector<uint32_t> numbers = expand({asked});
  std::erase_if(numbers, [&](uint32_t rank) {
    return rank >= layout_ranks || granted_.get(id_of_rank(rank)) != 0 ||
           !processes.is_unused(id_of_rank(rank));
  });
  for (uint32_t next = layout_ranks + beyond_layout_; numbers.size() < asked.count; ++next) {
    numbers.push_back(next);
  }
  return to_runs(numbers);
}

void Blocks::grant(const Block& block, uint32_t layout_ranks) {
  current_[block.node] = {block.numbers, static_cast<uint32_t>(length(block.numbers)), block.terms};
  for_each_number(block.numbers, [&](uint32_t number) {
    if (number < layout_ranks) {
      granted_.assign(id_of_rank(number), 1, 1);
    } else {
      ++beyond_layout_;
    }
  });
}

void Blocks::note_attach(NodeId node, Label label) {
  if (is_starting(node) && holds(node, label)) --current_.at(node).awaited;
}

std::vector<uint32_t> Blocks::numbers_on(NodeId node) const {
  const auto block = current_.find(node);
  return block == current_.end() ? std::vector<uint32_t>() : expand(block->second.numbers);
}

bool Blocks::holds(NodeId node, Label label) const {
  return label.launch == 0 && std::ranges::count(numbers_on(node), label.rank) > 0;
}

bool Blocks::is_starting(NodeId node) const {
  const auto block = current_.find(node);
  return block != current_.end() && block->second.awaited > 0;
}

bool Blocks::runs(NodeId node, const std::string& set) const {
  const auto block = current_.find(node);
  return block != current_.end() && block->second.terms.set == set;
}

bool Blocks::agrees(NodeId node, const BlockTerms& terms) const {
  const auto other = std::ranges::find_if(current_, [&](const auto& block) {
    return block.first != node && block.second.terms.set == terms.set;
  });
  return other == current_.end() || other->second.terms.keeps == terms.keeps;
}

}  // namespace pset
