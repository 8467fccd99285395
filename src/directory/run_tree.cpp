#include "directory/run_tree.hpp"

#include <algorithm>

#include "directory/run_math.hpp"
#include "directory/unshare.hpp"

namespace pset {
namespace {

constexpr size_t kMaxLeafRuns = 64;
constexpr size_t kMaxChildren = 16;

uint32_t count_vacancies(const Run& run) {
  // A run is monotonic, so its ends usually speak for all of it.
  const Slot last = run.at(run.count - 1);
  if (!is_vacant(run.first) && !is_vacant(last)) return 0;
  if (run.stride == 0 || std::min(run.first, last) >= kVacantBit) return run.count;
  uint32_t total = 0;
  for (uint32_t position = 0; position < run.count; ++position) {
    total += is_vacant(run.at(position)) ? 1 : 0;
  }
  return total;
}

// Makes a run begin at `rank`, and returns its position.
size_t cut(Runs& runs, uint32_t rank) {
  size_t position = 0;
  while (rank > 0 && rank >= runs[position].count) rank -= runs[position++].count;
  if (rank == 0) return position;
  Run& head = runs[position];
  const Run tail{head.at(rank), head.count - rank, head.stride};
  head.count = rank;
  runs.insert(runs.begin() + position + 1, tail);
  return position + 1;
}

// Undoes a cut before `position`, if one run can hold both sides.
void join(Runs& runs, size_t position) {
  if (position == 0 || position >= runs.size()) return;
  if (lengthen(runs[position - 1], runs[position])) runs.erase(runs.begin() + position);
}

void splice_runs(Runs& runs, uint32_t rank, uint32_t removed, std::span<const Run> inserted) {
  // Room for both cuts at once. Doubling instead would waste half of every leaf.
  runs.reserve(runs.size() + inserted.size() + 2);
  const size_t first = cut(runs, rank);
  const size_t last = cut(runs, rank + removed);
  runs.erase(runs.begin() + first, runs.begin() + last);
  runs.insert(runs.begin() + first, inserted.begin(), inserted.end());
  join(runs, first + inserted.size());
  join(runs, first);
}

// The `piece`th of `count` nearly equal parts.
template <class T>
std::vector<T> part_of(const std::vector<T>& all, size_t piece, size_t count) {
  return {all.begin() + all.size() * piece / count, all.begin() + all.size() * (piece + 1) / count};
}

}  // namespace

RunTree::RunTree(Node node) : node_(std::make_shared<Node>(std::move(node))) { recount(); }

Slot RunTree::at(uint32_t rank) const {
  const Node* node = node_.get();
  while (!node->children.empty()) {
    const RunTree* child = node->children.data();
    for (; rank >= child->size_; ++child) rank -= child->size_;
    node = child->node_.get();
  }
  const Run* run = node->runs.data();
  for (; rank >= run->count; ++run) rank -= run->count;
  return run->at(rank);
}

Runs RunTree::slice(uint32_t begin, uint32_t end) const {
  Runs runs;
  if (size_ != 0) append_slice(runs, begin, end);
  return runs;
}

void RunTree::append_slice(Runs& runs, uint32_t begin, uint32_t end) const {
  // What is wanted of the next `count` ranks.
  const auto take = [&](uint32_t count) {
    const std::pair part(std::min(begin, count), std::min(end, count));
    begin -= part.first;
    end -= part.second;
    return part;
  };
  for (const Run& run : node_->runs) {
    const auto [from, to] = take(run.count);
    if (from < to) append_run(runs, {run.at(from), to - from, run.stride});
  }
  for (const RunTree& child : node_->children) {
    const auto [from, to] = take(child.size_);
    if (from < to) child.append_slice(runs, from, to);
  }
}

void RunTree::splice(uint32_t rank, uint32_t removed, std::span<const Run> inserted) {
  splice_below(rank, removed, inserted);
  while (width() > max_width()) *this = RunTree(Node{{}, pieces()});
  while (node_->children.size() == 1) *this = RunTree(node_->children.front());
}

// Leaves this node too wide or too narrow, if need be, for its parent to mend.
void RunTree::splice_below(uint32_t rank, uint32_t removed, std::span<const Run> inserted) {
  Node& node = unshare(node_);
  std::vector<RunTree>& children = node.children;
  if (children.empty()) {
    splice_runs(node.runs, rank, removed, inserted);
    return recount();
  }
  size_t first = 0;
  while (first + 1 < children.size() && rank >= children[first].size_) {
    rank -= children[first++].size_;
  }
  const uint32_t here = std::min(removed, children[first].size_ - rank);
  children[first].splice_below(rank, here, inserted);
  removed -= here;

  const auto next = children.begin() + first + 1;
  auto kept = next;
  for (; removed > 0 && removed >= kept->size_; ++kept) removed -= kept->size_;
  children.erase(next, kept);
  if (removed > 0) {
    children[first + 1].splice_below(0, removed, {});
    rebalance(children, first + 1);
  }
  rebalance(children, first);
  recount();
}

void RunTree::recount() {
  size_ = vacancies_ = 0;
  run_count_ = node_->runs.size();
  for (const Run& run : node_->runs) {
    size_ += run.count;
    vacancies_ += count_vacancies(run);
  }
  for (const RunTree& child : node_->children) {
    size_ += child.size_;
    vacancies_ += child.vacancies_;
    run_count_ += child.run_count_;
  }
}

size_t RunTree::max_width() const { return node_->children.empty() ? kMaxLeafRuns : kMaxChildren; }

// This node's contents, in as few nodes as can hold them with a little room to grow.
std::vector<RunTree> RunTree::pieces() const {
  const size_t count = width() / (max_width() * 7 / 8) + 1;
  std::vector<RunTree> trees;
  trees.reserve(count);
  for (size_t piece = 0; piece < count; ++piece) {
    trees.push_back(
        RunTree(Node{part_of(node_->runs, piece, count), part_of(node_->children, piece, count)}));
  }
  return trees;
}

void RunTree::rebalance(std::vector<RunTree>& siblings, size_t position) {
  auto tree = siblings.begin() + position;
  if (tree->size_ == 0) {
    siblings.erase(tree);
    return;
  }
  if (tree->width() < tree->max_width() / 4 && position + 1 < siblings.size()) {
    Node& node = unshare(tree->node_);
    const Node& next = *tree[1].node_;
    node.runs.insert(node.runs.end(), next.runs.begin(), next.runs.end());
    node.children.insert(node.children.end(), next.children.begin(), next.children.end());
    tree->recount();
    tree = siblings.erase(tree + 1) - 1;
  }
  if (tree->width() > tree->max_width()) {
    const std::vector<RunTree> trees = tree->pieces();
    siblings.insert(siblings.erase(tree), trees.begin(), trees.end());
  }
}

}  // namespace pset
