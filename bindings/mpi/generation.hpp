// The communicators of one meeting, from their creation until they are revoked.
#pragma once

#include <mpi.h>

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <memory>
#include <mutex>

#include "blueprint.hpp"

namespace pset::mpi {

using Clock = std::chrono::steady_clock;

// Thread-safe. The communicators are never freed: Open MPI would give their numbers to new ones,
// which a late message from an evicted process could then reach.
class Generation : public std::enable_shared_from_this<Generation> {
 public:
  enum class Phase { kCreating, kReady, kFailed, kRevoked };

  // Once, after MPI_Init.
  static void prepare_mpi();

  // Creates on a thread of its own, which is left behind if a member's death blocks it for good.
  void start(std::vector<Blueprint> blueprints);

  // Waits until the phase is not kCreating, or the deadline.
  Phase await(Clock::time_point deadline);
  // Ends the creation, and makes this process's calls on the communicators fail.
  void revoke();
  bool is_revoked() const { return phase_ == Phase::kRevoked; }

  std::vector<MPI_Comm> comms();  // once kReady: one for each blueprint
  int error();                    // once kFailed: MPI's code

 private:
  void create(const std::vector<Blueprint>& blueprints);
  int add(const Blueprint& blueprint);  // MPI's code

  std::mutex mutex_;
  std::condition_variable changed_;
  std::atomic<Phase> phase_ = Phase::kCreating;  // changed under the mutex
  std::vector<MPI_Comm> comms_;
  int error_ = MPI_SUCCESS;
};

}  // namespace pset::mpi
