// What bench-rates shares with the OS processes that make its load.
#pragma once

#include <atomic>
#include <chrono>
#include <string>
#include <vector>

#include "agent/plan.hpp"

namespace pset::bench {

struct Load {
  bool writes = false;   // or else reads
  uint32_t callers = 0;  // in the whole job. Each makes its next call once the last is answered
  uint32_t crashes = 0;  // timed before the load, and again under it
  uint32_t victims = 0;  // their ranks follow those of the nodes
  uint32_t seconds = 0;
  std::vector<std::string> directories;  // of the nodes
  std::vector<Endpoint> etcd;            // empty for pset
  std::vector<int> server_pids;

  [[nodiscard]] uint32_t nodes() const { return directories.size(); }
  [[nodiscard]] uint32_t callers_on(uint64_t node) const {
    return node < nodes() ? callers * (node + 1) / nodes() - callers * node / nodes() : 0;
  }
};

// In shared memory.
struct Counters {
  std::atomic<uint64_t> ready;    // OS processes
  std::atomic<uint64_t> calls;    // that were answered
  std::atomic<uint64_t> events;   // that etcd's watchers got
  std::atomic<uint64_t> newest;   // version or revision that anyone has seen
  std::atomic<uint64_t> rebuilt;  // members, summed over all repairs
  std::atomic<std::chrono::steady_clock::time_point> rebuilt_at;
};

// The callers begin when the descriptor `gate` hangs up. Both throw on a wrong answer.
[[noreturn]] void load_pset(const Load& load, uint32_t rank, int gate, Counters& counters);
[[noreturn]] void load_etcd(const Load& load, uint32_t node, int gate, Counters& counters);

}  // namespace pset::bench
