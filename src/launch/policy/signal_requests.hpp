// The warnings of `pset signal` that are for this node, as the log brings them.
#pragma once

#include <array>
#include <set>

#include "directory/world_state.hpp"
#include "launch/policy/world.hpp"

namespace pset::launch {

struct SlotWarning {
  uint32_t slot = 0;
  int warning = 0;
  auto operator<=>(const SlotWarning&) const = default;
};

class AskedWarnings {
 public:
  void begin(const World& world);
  // Each is returned once, even if its world has been replaced meanwhile.
  [[nodiscard]] std::set<SlotWarning> take(const WorldState& state);

 private:
  struct Part {
    uint64_t restarts = 0;
    std::vector<LocalRank> ranks;
    uint64_t taken = 0;
  };

  std::array<Part, 2> parts_;  // of our last two worlds
};

}  // namespace pset::launch
