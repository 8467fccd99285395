#include "directory/fault_memory.hpp"

#include <algorithm>

namespace pset {

void FaultMemory::crashed(ProcessId process, Duration time) {
  if (time >= next_sweep_) {
    std::erase_if(crashes_, [&](const auto& rank) {
      return rank.second.times.front() + kCrashWindow <= time;
    });
    next_sweep_ = time + kCrashWindow;
  }
  Crashes& crashes = crashes_[process];
  std::shift_right(crashes.times.begin(), crashes.times.end(), 1);
  crashes.times.front() = time;
  ++crashes.count;
}

void FaultMemory::succeeded(ProcessId predecessor, ProcessId successor) {
  auto rank = crashes_.extract(predecessor);
  if (rank.empty()) return;
  rank.key() = successor;
  crashes_.insert(std::move(rank));
}

Duration FaultMemory::vacant_until(ProcessId former) const {
  const auto rank = crashes_.find(former);
  if (rank == crashes_.end() || rank->second.count < kMaxCrashes) return Duration::min();
  return rank->second.times.back() + kCrashWindow;
}

bool FaultMemory::flaps(NodeId node, Duration now) const {
  const auto silence = silences_.find(node);
  return silence != silences_.end() && now < silence->second + kFlapWindow;
}

}  // namespace pset
