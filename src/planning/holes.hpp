// The ranks of a list that a repair must look at, found and mended without expanding the list.
#pragma once

#include <span>
#include <vector>

#include "directory/id_set.hpp"
#include "directory/members.hpp"

namespace pset {

struct Hole {
  uint32_t rank = 0;
  Slot slot = 0;
  Slot filling = 0;  // 0 takes the rank out
};
using Holes = std::vector<Hole>;  // in order of rank

// Finds the vacant ranks, and those of some processes, at a cost that follows the runs and the
// holes.
class HoleFinder {
 public:
  // `sought` must outlive it.
  explicit HoleFinder(const IdSet& sought);

  [[nodiscard]] Holes in(const Members& list) const;
  // `runs` begin at `rank`.
  void add(std::span<const Run> runs, uint32_t rank, Holes& holes) const;

 private:
  void add_sought(const Run& run, uint32_t rank, Holes& holes) const;
  void add_one_by_one(const Run& run, uint32_t rank, Holes& holes) const;

  const IdSet& sought_;
  Slots rising_;  // the same ids
};

// The splices that diff() would find between a list and the same with these holes filled.
[[nodiscard]] std::vector<Splice> splices_for(const Holes& holes);

}  // namespace pset
