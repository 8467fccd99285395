// Recent faults, which make repair more careful. Times are entries' own, since the Unix epoch.
#pragma once

#include <deque>
#include <unordered_map>

#include "directory/id_table.hpp"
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
  // Ranks with the same past share these, so a blackout adds a few and not one for each process.
  struct Crash {
    Duration time;
    uint32_t earlier = 0;  // the rank's crash before
    bool operator==(const Crash&) const = default;
  };

  std::deque<Crash> crashes_;     // numbered from 1
  IdTable<uint32_t> last_crash_;  // of the rank that the process holds, or held
  std::unordered_map<NodeId, Duration> silences_;
};

}  // namespace pset
