// The watcher ends a rank that is stuck in MPI, but it polls too, so a deadlock within Open MPI
// stops it as well. This thread never enters MPI.
#pragma once

#include <atomic>
#include <cstdint>
#include <thread>

namespace pset::mpi {

// While it exists, the rank drops out once its owner has taken no turn, and no message has moved,
// for kHopelessAfter.
class DeadlockGuard {
 public:
  DeadlockGuard();

  void note_turn() { ++turns_; }

 private:
  void run(const std::stop_token& stop) const;

  std::atomic<uint64_t> turns_ = 0;
  std::jthread thread_;  // last, so that it stops before the rest goes
};

}  // namespace pset::mpi
