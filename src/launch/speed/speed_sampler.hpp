// Takes a node's SpeedSamples, on threads of its own.
//
// Ranks in lockstep all wait for one that is interrupted. So every node samples at the same
// multiples of the coordinator's time, and the interruptions overlap where they would add up.
#pragma once

#include <memory>

#include "launch/speed/lost_time.hpp"

namespace pset::launch {

class SpeedSampler {
 public:
  struct Subjects {
    std::vector<pid_t> programs;  // as for LostTime::measure()
    pid_t daemon = 0;
    Duration clock_offset{};  // see Node::clock_offset()
  };

  // `cpus` has each rank's, and none for a rank that is not bound. Nodes are of one kind only if
  // they have the same `role`. A node that is short of threads gives no samples.
  SpeedSampler(Duration tick, std::vector<Cpus> cpus, uint64_t role, Subjects subjects);
  SpeedSampler(const SpeedSampler&) = delete;
  SpeedSampler& operator=(const SpeedSampler&) = delete;
  // It does not wait for the threads, since a look at a hung process may never return.
  ~SpeedSampler();

  // For the next ticks.
  void follow(Subjects subjects);
  // The newest sample, once.
  [[nodiscard]] std::optional<SpeedSample> take();

 private:
  class Shared;
  std::shared_ptr<Shared> shared_;
};

}  // namespace pset::launch
