// Whom a fence is among, and how large it can be.
#pragma once

#include "directory/request.hpp"

namespace pset::fence {

constexpr size_t kMaxPartBytes = size_t{1} << 20;     // from one node
constexpr size_t kMaxResultBytes = size_t{64} << 20;  // from all, counting 8 more for each node
// On one node, at one time. Each of a launcher's 1,024 slots may be in a world with two series.
constexpr size_t kMaxWorlds = 2048;

struct World {
  SetName set;         // its members' nodes take part
  uint64_t stamp = 0;  // of the meeting that began the world
  // A second series of fences, beside the ranks'. It needs another stamp.
  bool is_second = false;
  PSET_FIELDS(set, stamp, is_second)
};

// A launcher enters a fence.
struct Give {
  World world;
  uint32_t number = 0;
  std::string bytes;
  [[nodiscard]] bool valid() const { return bytes.size() <= kMaxPartBytes; }
  PSET_FIELDS(world, number, bytes)
};

}  // namespace pset::fence
