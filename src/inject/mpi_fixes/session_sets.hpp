// The sets that lie within this rank's world, as they were at the meeting that made it.
#pragma once

#include <array>
#include <span>

namespace pset::mend {

struct WorldSet {
  std::array<char, 64> name;  // pset://NAME
  std::span<int> ranks;       // in the world
};

// The first call loads libpset, which a program that never asks is spared. If it can't read the
// sets, it says why and exits.
std::span<const WorldSet> world_sets();

// Null for any other name.
const WorldSet* find_world_set(const char* name);

}  // namespace pset::mend
