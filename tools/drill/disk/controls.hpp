// The shared file through which a drill steers the library that it preloads into daemons.
#pragma once

#include <atomic>

#include "base/ids.hpp"
#include "rig/gate.hpp"

namespace pset::drill {

// The library's settings, from the daemon's environment.
constexpr const char* kControlsVariable = "PSET_DRILL_CONTROLS";  // the file
constexpr const char* kNodeVariable = "PSET_DRILL_NODE";

// A daemon that syncs on its event loop stands still at the gate, and must not be taken for dead.
constexpr std::chrono::nanoseconds kLongestSyncHold = std::chrono::milliseconds(200);

struct DiskControls {
  struct Node {
    std::atomic<int64_t> sync_delay_ns;
    std::atomic<bool> full;
  };

  // The coordinator syncs an entry just after sending it out, and so announces the round. Then
  // every sync waits here, and the round can't end. One that comes sooner waits for the
  // announcement.
  Gate syncs;
  std::atomic<uint32_t> coordinator;  // as the drill last found; kMaxHosts for none
  std::atomic<bool> any_announces;    // for a machine that may not have the coordinator
  Node nodes[kMaxHosts];
};

}  // namespace pset::drill
