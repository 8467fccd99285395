// The parts that a world's ranks play in the program: their sets, and the commands that they run.
// A checkpoint is restored only while each role of its world has the same ranks.
#pragma once

#include <cstdint>
#include <map>

namespace pset::keep {

// For a digest of each role's name, the sum of a digest of each of its ranks. A sum is the same
// however the ranks are spread over nodes.
using Roles = std::map<uint64_t, uint64_t>;

}  // namespace pset::keep
