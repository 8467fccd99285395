// The thread that gets a program out of MPI when its set changes. It takes three steps, since:
//
// - a frozen peer gives no MPI error, so the communicators are revoked;
// - a long send outlasts that until its receiver declines it, so MPI is kept turning over;
// - a frozen receiver declines nothing, so MPI is told that those who left the set are dead.
#pragma once

#include <mutex>
#include <thread>

#include "generation.hpp"
#include "pset.hpp"

namespace pset::mpi {

class Watcher {
 public:
  explicit Watcher(Process& process);
  ~Watcher() { release(); }

  // Interrupts `generation` as soon as `whole` is superseded or the process is evicted.
  void watch(Set whole, std::shared_ptr<Generation> generation);
  // The program has come out of MPI, and is done with that generation.
  void release();

 private:
  void run(const std::stop_token& stop);
  void look();
  void bury_the_departed();

  Process& process_;
  std::mutex mutex_;
  Set whole_;
  std::shared_ptr<Generation> generation_;  // empty once released
  std::optional<Clock::time_point> revoked_;
  uint64_t buried_through_ = 0;  // a version of the set
  std::jthread thread_;          // last, so that it stops before the rest goes
};

}  // namespace pset::mpi
