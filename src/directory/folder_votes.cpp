#include "directory/folder_votes.hpp"

namespace pset {

void FolderVotes::note(NodeId node, const std::string& mark) {
  for (auto& [other, nodes] : nodes_by_mark_) nodes.clear(node);
  nodes_by_mark_[mark].set(node);
  std::erase_if(nodes_by_mark_, [](const auto& marked) { return marked.second.empty(); });
}

const std::string* FolderVotes::mark_of(NodeId node) const {
  for (const auto& [mark, nodes] : nodes_by_mark_) {
    if (nodes.test(node)) return &mark;
  }
  return nullptr;
}

FolderVerdict FolderVotes::verdict(NodeId node, const Bitmap& voters, size_t absent) const {
  const std::string* own = mark_of(node);
  if (own == nullptr) return FolderVerdict::kOpen;
  if (own->empty()) return FolderVerdict::kShared;
  // Votes count twice, so that an odd score can stand for a tie that the older mark wins.
  size_t own_score = 0;
  size_t rival_score = 0;
  size_t undecided = voters.count() + absent;
  for (const auto& [mark, nodes] : nodes_by_mark_) {
    const size_t votes = nodes.count() - (nodes - voters).count();
    undecided -= votes;
    if (mark == *own) {
      own_score = 2 * votes + 1;
    } else if (!mark.empty()) {
      rival_score = std::max(rival_score, 2 * votes + (mark < *own ? 2 : 0));
    }
  }
  if (own_score > rival_score + 2 * undecided) return FolderVerdict::kShared;
  return rival_score > own_score + 2 * undecided ? FolderVerdict::kApart : FolderVerdict::kOpen;
}

}  // namespace pset
