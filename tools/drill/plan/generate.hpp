// Random scenarios.
#pragma once

#include <cstdint>
#include <string>

namespace pset::drill {

// The text of a scenario of 15 s on 5 to 250 nodes, with skewed load and at least five faults. Each
// of its events can be made to happen, it loses at most a bare minority of the disks, and it
// ends with every cut healed and every daemon restarted, so the job must converge.
[[nodiscard]] std::string generate_scenario(uint64_t seed);

}  // namespace pset::drill
