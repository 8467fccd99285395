// The shared file through which a drill steers the library that it preloads into daemons.
#pragma once

#include <atomic>

#include "base/ids.hpp"
#include "rig/gate.hpp"

namespace pset::drill {

// The library's settings, from the daemon's environment.
constexpr const char* kControlsVariable = "PSET_DRILL_CONTROLS";  // the file
constexpr const char* kNodeVariable = "PSET_DRILL_NODE";

struct DiskControls {
  struct Node {
    std::atomic<int64_t> sync_delay_ns;
    std::atomic<bool> full;
  };

  // Every sync waits here. No majority can then have synced, so the round can't end.
  Gate syncs;
  Node nodes[kMaxNodes];
};

}  // namespace pset::drill
