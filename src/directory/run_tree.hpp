// A list of slots as a B-tree of runs. Copies share their nodes, and a splice copies only those on
// its path that are shared, so it costs the same in a long list as in a short one.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/runs.hpp"
#include "directory/slot.hpp"

namespace pset {

class RunTree {
 public:
  RunTree() = default;

  [[nodiscard]] uint32_t size() const { return size_; }
  [[nodiscard]] uint32_t vacancies() const { return vacancies_; }
  [[nodiscard]] uint32_t run_count() const { return run_count_; }
  // `rank` must be below size().
  [[nodiscard]] Slot at(uint32_t rank) const;
  // The ranks from `begin` up to `end`, in the runs that to_runs() would make of them.
  [[nodiscard]] Runs slice(uint32_t begin, uint32_t end) const;

  // Calls `visit(std::span<const Run>, uint32_t first_rank)` for each leaf, in order.
  template <class Visit>
  void for_each_leaf(Visit&& visit, uint32_t first_rank = 0) const;
  // Calls `visit(uint32_t rank, Slot)` for each rank, in order.
  template <class Visit>
  void for_each_slot(Visit visit) const {
    for_each_leaf([&](std::span<const Run> runs, uint32_t rank) {
      for_each_number(runs, [&](Slot slot) { visit(rank++, slot); });
    });
  }

  // The ranks removed must exist, and the runs must be valid.
  void splice(uint32_t rank, uint32_t removed, std::span<const Run> inserted);

 private:
  // A leaf has only runs, and any other node only children. All leaves are equally deep.
  struct Node {
    Runs runs;
    std::vector<RunTree> children;
  };

  explicit RunTree(Node node);
  void splice_below(uint32_t rank, uint32_t removed, std::span<const Run> inserted);
  void append_slice(Runs& runs, uint32_t begin, uint32_t end) const;
  void recount();
  [[nodiscard]] size_t width() const { return node_->runs.size() + node_->children.size(); }
  [[nodiscard]] size_t max_width() const;
  [[nodiscard]] std::vector<RunTree> pieces() const;
  static void rebalance(std::vector<RunTree>& siblings, size_t position);

  std::shared_ptr<Node> node_;  // may be null if the list is empty
  uint32_t size_ = 0;
  uint32_t vacancies_ = 0;
  uint32_t run_count_ = 0;
};

template <class Visit>
void RunTree::for_each_leaf(Visit&& visit, uint32_t first_rank) const {
  if (size_ == 0) return;
  if (node_->children.empty()) visit(std::span<const Run>(node_->runs), first_rank);
  for (const RunTree& child : node_->children) {
    child.for_each_leaf(visit, first_rank);
    first_rank += child.size_;
  }
}

}  // namespace pset
