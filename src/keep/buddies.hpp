// Chooses the node that keeps the second copy of each rank's files, which is that rank's buddy.
//
// - A buddy is in another rack than its rank, unless one rack has too much of the world for that.
// - A node is the buddy of no more ranks than it has slots, which bounds its memory. Only a node
// that
//   has more ranks than all others have slots overfills them, each in proportion.
// - A node that has a rank's last checkpoint stays its buddy, unless that would break those rules.
// So
//   a lost node makes at most four nodes send their files again, whatever the size of the world.
// - Otherwise a buddy is half way round a ring on which each rack's nodes stand together. A rack
//   then shares its files with few others, so two lost racks seldom cost the checkpoint.
#pragma once

#include <string>
#include <vector>

#include "base/runs.hpp"

namespace pset::keep {

struct Holder {
  std::string rack;
  uint32_t slots = 0;  // counts as the number of its ranks if it is less
  Runs ranks;          // that it runs
  Runs held;           // whose parts of the last checkpoint it has
};

// For each of the world's `size` ranks, a position in `nodes`, of which there must be two or more.
[[nodiscard]] std::vector<uint32_t> choose_buddies(const std::vector<Holder>& nodes, uint32_t size);

}  // namespace pset::keep
