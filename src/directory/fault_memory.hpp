// Recent faults, which make repair more careful. Times are entries' own, since the Unix epoch.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "directory/id_table.hpp"
#include "directory/limits.hpp"
#include "directory/process_table.hpp"

namespace pset {

// Holds for a rank that keeps crashing. The fault may be its nodes' and not its own, so it may
// still try a new node, until it has crashed on kMaxCrashes of them.
struct CrashBar {
  std::vector<NodeId> tried;
  Duration until;  // when it loosens

  [[nodiscard]] bool allows(NodeId node) const;
  [[nodiscard]] bool allows_none() const { return tried.size() == kMaxCrashes; }
};

// Why a node's spares are not the first choice. The least goes first.
struct Doubt {
  enum class Reason : uint8_t { kNone, kSilence, kFailedSpare, kHeldSilence };
  Reason reason = Reason::kNone;
  Duration since{};  // for kFailedSpare, so that such nodes take turns
  auto operator<=>(const Doubt&) const = default;
};

class FaultMemory {
 public:
  // `record` is from before the departure.
  void departed(ProcessId process, const ProcessRecord& record, Cause cause, Duration time,
                bool may_bar = true);
  // A spare on this node was given work.
  void enlisted(NodeId node, Duration time) { nodes_[node].enlisted = time; }
  // A rank's crashes follow it from holder to holder.
  void succeeded(ProcessId predecessor, ProcessId successor);

  // For the ranks that `former` held; nothing if any spare may take them.
  [[nodiscard]] std::optional<CrashBar> bar(ProcessId former, Duration now) const;
  [[nodiscard]] Doubt doubt(NodeId node, Duration now) const;

  [[nodiscard]] bool valid() const;

 private:
  // A node's ranks with the same past share these.
  struct Crash {
    Duration time;
    NodeId node;
    uint32_t earlier = 0;  // the rank's crash before
    bool operator==(const Crash&) const = default;
    PSET_ALL_FIELDS(time, node, earlier)
  };
  // When each last happened.
  struct NodePast {
    Duration lost = Duration::min();
    Duration enlisted = Duration::min();
    Duration failed_spare = Duration::min();  // a process failed there soon after an enlistment
    PSET_ALL_FIELDS(lost, enlisted, failed_spare)
  };

  void crashed(ProcessId process, NodeId node, Duration time);
  void forget_crashes_before(Duration time);

  std::deque<Crash> crashes_;     // numbered from 1
  IdTable<uint32_t> last_crash_;  // of the rank that the process holds, or held
  std::map<NodeId, NodePast> nodes_;

 public:
  PSET_ALL_FIELDS(crashes_, last_crash_, nodes_)
};

}  // namespace pset
