// How the protocol's cost grows with the job: one crash and one storm, with no other fault.
#pragma once

#include <cstdint>

#include "base/ids.hpp"

namespace pset::sim {

struct Cost {
  Duration time{};        // simulated, until the slowest process has its answer
  uint64_t messages = 0;  // that the busiest daemon sent and received meanwhile
};

struct Growth {
  Cost repair;  // a process dies, and all rebuild
  Cost storm;   // every process asks for 'latest'
};

// One process on each node, and one spare. Throws if a check fails.
[[nodiscard]] Growth measure_growth(uint32_t nodes, uint32_t fanout);

}  // namespace pset::sim
