// The times for which the log has named a node as slow.
#pragma once

#include <string>
#include <vector>

#include "cli/history/replay.hpp"

namespace pset::cli {

struct SlowStory {
  std::string world;  // the name of its set
  NodeId node;
  std::string host;
  std::string why;
  Duration from{};
  Duration until{};  // the node was cleared, its world was over, or the log ends
};

class SlowSpells {
 public:
  // Call it for every event that `replay` visits.
  void advance(const Event& event, const Replay& replay);
  // In the order of their beginnings.
  [[nodiscard]] const std::vector<SlowStory>& all() const { return spells_; }

 private:
  std::vector<SlowStory> spells_;
  std::vector<size_t> open_;
};

// What the change says of a node's being slow, or null.
[[nodiscard]] const Slowness* slowness_in(const Change& change);
// For how long at least one of them lasted.
[[nodiscard]] Duration time_covered(const std::vector<SlowStory>& spells);

}  // namespace pset::cli
