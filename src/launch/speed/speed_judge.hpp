// Decides whether this node is slower than the other nodes of its world. Pure.
//
// It judges the node and not the program: by the time that is taken from the ranks, and by a probe
// of fixed work on their cores. So a node whose ranks have more work is not slow.
//
// A few nodes, the panel, keep their usual readings in the log, and every node compares its own
// with theirs. So the log hears only from the panel and from slow nodes, and only of changes.
#pragma once

#include <deque>
#include <optional>

#include "directory/node_speeds.hpp"

namespace pset::launch {

// One tick of a node. The shares are those of its worst rank, from 0 to 1.
struct SpeedSample {
  double to_others = 0;  // processes that are not the job's
  double to_hypervisor = 0;
  double absent = 0;        // neither running nor runnable, of ranks that were ever seen stopped
  bool is_stopped = false;  // some rank is, at the tick's end
  uint32_t probe_ns = 0;    // 0 if the core was mostly idle, and so may have lowered its clock
  uint32_t kind = 0;        // as in SpeedReading
};

class SpeedJudge {
 public:
  static constexpr uint32_t kWindow = 18;  // ticks

  // This node is the one at `position` among its world's `nodes`.
  SpeedJudge(NodeId self, uint32_t position, uint32_t nodes)
      : self_(self), position_(position), nodes_(nodes) {}

  // Returns what the log should be told. A note that does not arrive is made again.
  [[nodiscard]] std::optional<SpeedNote> step(const SpeedSample& sample, const NodeSpeeds& logged);

 private:
  [[nodiscard]] uint32_t panel_size() const { return std::min(nodes_, NodeSpeeds::kPanelSize); }
  [[nodiscard]] bool is_on_panel() const;
  // What `share` of the window's ticks reach. Stops count if so many were seen.
  [[nodiscard]] double lost_in(double share, uint32_t least_stops) const;
  [[nodiscard]] uint32_t probe_in(double share) const;
  [[nodiscard]] SpeedReading usual() const;
  [[nodiscard]] Slowness explain_loss() const;
  [[nodiscard]] bool owes_reading(const SpeedReading& reading) const;
  // Nothing while too few of the panel have spoken.
  [[nodiscard]] std::optional<Slowness> verdict(const NodeSpeeds& logged) const;
  [[nodiscard]] bool has_turn(const NodeSpeeds& logged) const;

  NodeId self_;
  uint32_t position_;
  uint32_t nodes_;
  std::deque<SpeedSample> window_;
  uint32_t best_probe_ns_ = 0;
  uint64_t tick_ = 0;
  // What the log says of this node, and the tick at which that last changed.
  std::optional<SpeedReading> logged_reading_;
  uint64_t read_at_ = 0;
  bool is_named_ = false;
  uint64_t judged_at_ = 0;
};

}  // namespace pset::launch
