#include "deadlock_guard.hpp"

#include <condition_variable>
#include <mutex>
#include <utility>

#include "connections.hpp"
#include "crash.hpp"
#include "transfers.hpp"

namespace pset::mpi {

DeadlockGuard::DeadlockGuard() : thread_([this](const std::stop_token& stop) { run(stop); }) {}

// It counts its naps, and not the clock, so that a pause of the process is no standstill.
void DeadlockGuard::run(const std::stop_token& stop) const {
  constexpr Timeout kNap{100};
  std::mutex mutex;
  std::condition_variable_any stopped;
  std::unique_lock lock(mutex);
  uint64_t seen = 0;
  for (Timeout standstill{}; standstill <= kHopelessAfter;) {
    if (stopped.wait_for(lock, stop, kNap, [&] { return stop.stop_requested(); })) return;
    const uint64_t signs = turns_ + pieces_moved() + fragments_received();
    standstill = signs == std::exchange(seen, signs) ? standstill + kNap : Timeout();
  }
  drop_out("this rank makes way for a spare");
}

}  // namespace pset::mpi
