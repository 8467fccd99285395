// The warnings that the log brings for this node: those of `pset signal`, and all that an earlier
// attempt has left unanswered.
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
    bool follows_answer = false;  // as in World
    uint64_t taken = 0;
    std::set<SlotWarning> inherited;  // that have been returned
  };

  std::array<Part, 2> parts_;  // of our last two worlds
};

}  // namespace pset::launch
