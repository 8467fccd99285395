// Recent faults, which make repair more careful. Times are entries' own, since the Unix epoch.
#pragma once

#include <array>
#include <unordered_map>

#include "base/ids.hpp"
#include "directory/limits.hpp"

namespace pset {

class FaultMemory {
 public:
  void crashed(ProcessId process, Duration time);
  // A rank's crashes follow it from holder to holder.
  void succeeded(ProcessId predecessor, ProcessId successor);
  void fell_silent(NodeId node, Duration time) { silences_[node] = time; }

  // The ranks that `former` held are not refilled before this time.
  [[nodiscard]] Duration vacant_until(ProcessId former) const;
  [[nodiscard]] bool flaps(NodeId node, Duration now) const;

 private:
  struct Crashes {
    std::array<Duration, kMaxCrashes> times{};  // the newest first
    size_t count = 0;
  };

  std::unordered_map<ProcessId, Crashes> crashes_;
  Duration next_sweep_{};
  std::unordered_map<NodeId, Duration> silences_;
};

}  // namespace pset
