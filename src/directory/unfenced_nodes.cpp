#include "directory/unfenced_nodes.hpp"

#include <algorithm>

namespace pset {

void UnfencedNodes::apply(Index index, const Change& change) {
  if (const auto& ousted = change.ousted) {
    ousted->to_fence.value_or(ousted->nodes).for_each([&](NodeId node) {
      oustings_.try_emplace(node, Oustings{index, index}).first->second.last = index;
    });
  }
  if (const auto stake = change.status ? change.status->stake : std::nullopt;
      stake && stake->fences)
    note_launcher(stake->node, *stake->fences);
  if (const auto& word = change.surrendered) settle(word->node, word->after, word->through);
  for (const NodesFenced& fenced : change.fenced)
    fenced.nodes.for_each([&](NodeId node) { note_word(node, fenced); });
}

void UnfencedNodes::note_word(NodeId node, const NodesFenced& word) {
  const auto found = oustings_.find(node);
  if (found == oustings_.end() || word.through < found->second.first) return;
  if (word.how == NodesFenced::How::kBegun) being_fenced_.set(node);
  if (word.how == NodesFenced::How::kDone) being_fenced_.clear(node);
  settle(node, Index(), word.through);
}

// After any other departure the node's launcher may yet report.
void UnfencedNodes::note_departure(NodeId node, Cause cause) {
  const bool is_loss =
      cause == Cause::kNodeSilent || cause == Cause::kNodeDead || cause == Cause::kNodeRetired;
  if (is_loss && oustings_.contains(node)) lost_.set(node);
  // Before log format 9 there are no fencers, and a reboot changed nothing.
  if (cause == Cause::kNodeRebooted && !fencers_.empty() && !being_fenced_.test(node)) {
    oustings_.erase(node);
    lost_.clear(node);
  }
}

std::optional<UnfencedNode> UnfencedNodes::find(NodeId node) const {
  const auto found = oustings_.find(node);
  if (found == oustings_.end()) return std::nullopt;
  return UnfencedNode{node, found->second.first, found->second.last, lost_.test(node),
                      being_fenced_.test(node)};
}

std::vector<UnfencedNode> UnfencedNodes::all() const {
  std::vector<UnfencedNode> nodes;
  for (const auto& [node, entries] : oustings_)
    nodes.push_back(
        {node, entries.first, entries.last, lost_.test(node), being_fenced_.test(node)});
  return nodes;
}

// Before log format 9, oustings were noted whether or not the job had a command. Later ranks have
// long run after those, and the hosts may be at work again.
void UnfencedNodes::note_launcher(NodeId node, bool fences) {
  if (fences && fencers_.empty()) {
    oustings_.clear();
    lost_ = being_fenced_ = {};
  }
  fences ? fencers_.set(node) : fencers_.clear(node);
}

void UnfencedNodes::settle(NodeId node, Index after, Index through) {
  const auto found = oustings_.find(node);
  if (found == oustings_.end() || being_fenced_.test(node)) return;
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
