#include "directory/unfenced_nodes.hpp"

#include <algorithm>

namespace pset {

void UnfencedNodes::apply(Index index, const Change& change) {
  if (const auto& ousted = change.ousted) {
    ousted->nodes.for_each([&](NodeId node) {
      oustings_.try_emplace(node, Oustings{index, index}).first->second.last = index;
    });
  }
  if (const auto& word = change.surrendered) settle(word->node, word->after, word->through);
  for (const NodesFenced& fenced : change.fenced)
    fenced.nodes.for_each([&](NodeId node) { settle(node, Index(), fenced.through); });
}

// After any other departure the node's launcher, or its kernel, ends the ranks.
void UnfencedNodes::note_departure(NodeId node, Cause cause) {
  const bool is_loss =
      cause == Cause::kNodeSilent || cause == Cause::kNodeDead || cause == Cause::kNodeRetired;
  if (is_loss && oustings_.contains(node)) lost_.set(node);
}

NodesFenced UnfencedNodes::due() const {
  NodesFenced due{.nodes = lost_};
  for (const auto& [node, entries] : oustings_) {
    if (lost_.test(node)) due.through = std::max(due.through, entries.last);
  }
  return due;
}

void UnfencedNodes::settle(NodeId node, Index after, Index through) {
  const auto found = oustings_.find(node);
  if (found == oustings_.end()) return;
  auto& [first, last] = found->second;
  const bool has_first = after < first && first <= through;
  const bool has_last = after < last && last <= through;
  if (has_first && has_last) {
    oustings_.erase(found);
    lost_.clear(node);
  } else if (has_first) {
    first = through.next();
  } else if (has_last) {
    last = after;
  }
}

}  // namespace pset
