#include "directory/fault_memory.hpp"

namespace pset {

void FaultMemory::crashed(ProcessId process, Duration time) {
  uint32_t& last = last_crash_[process];
  const Crash crash{time, last};
  if (crashes_.empty() || crashes_.back() != crash) crashes_.push_back(crash);
  last = crashes_.size();
}

void FaultMemory::succeeded(ProcessId predecessor, ProcessId successor) {
  if (const uint32_t last = last_crash_.get(predecessor); last != 0) last_crash_[successor] = last;
}

Duration FaultMemory::vacant_until(ProcessId former) const {
  uint32_t crash = last_crash_.get(former);
  for (size_t count = 1; count < kMaxCrashes && crash != 0; ++count) {
    crash = crashes_[crash - 1].earlier;
  }
  return crash == 0 ? Duration::min() : crashes_[crash - 1].time + kCrashWindow;
}

bool FaultMemory::flaps(NodeId node, Duration now) const {
  const auto silence = silences_.find(node);
  return silence != silences_.end() && now < silence->second + kFlapWindow;
}

}  // namespace pset
