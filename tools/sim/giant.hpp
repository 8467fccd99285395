// A job far larger than the random runs': it launches, loses a cabinet, and is wholly replaced
// again and again. Its daemons share one directory and their rosters, and have no desks.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "base/ids.hpp"

namespace pset::sim {

struct GiantOptions {
  uint32_t nodes = 10000;
  uint32_t processes_per_node = 128;
  uint32_t replacements = 7;
};

struct GiantReport {
  double idle_leaf_bytes_per_s = 0;  // sent and received, with two nodes far apart dead
  size_t largest_vote_bytes = 0;
  uint32_t seats = 0;  // ever given out
  ProcessId highest_process;
};

// Gives `tell` a line for each stage. Throws if a check fails.
GiantReport run_giant(const GiantOptions& options,
                      const std::function<void(const std::string&)>& tell);

}  // namespace pset::sim
