// Processes come and go in crowds, as at a launch. That is when nodes are busiest, while each round
// wakes every daemon and each epoch every process. This says what can wait for more of the crowd.
#pragma once

#include <unordered_map>

#include "directory/rest.hpp"

namespace pset {

// From its last sign. Under the ten seconds in which a job is promised to settle.
constexpr Duration kLaunchLasts = std::chrono::seconds(8);

class Influx {
 public:
  // The batch now being planned has one more attach or leave.
  void count(Time now);
  // No round is under way. `crowded`: attaches or leaves are waiting.
  void note_idle(Time now, bool crowded);
  // Until then, attaches and leaves alone are not worth a round.
  [[nodiscard]] Time rested_at() const { return rest_.until(); }
  // Until then, more are expected. None are after one that came alone.
  [[nodiscard]] Time expected_until() const { return crowd_ ? quiet_at_ : Time(); }

  // A node that is starting processes may stall for seconds, and not be dead.
  void note_launch(Time now, NodeId node) { launches_[node] = now; }
  void forget_launches() { launches_.clear(); }
  [[nodiscard]] bool remembers_launches() const { return !launches_.empty(); }
  [[nodiscard]] bool is_launching(Time now, NodeId node) const;

 private:
  Rest rest_;  // from rounds with attaches or leaves
  Time quiet_at_{};
  bool crowd_ = false;
  std::unordered_map<NodeId, Time> launches_;
};

}  // namespace pset
