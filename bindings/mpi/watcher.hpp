// The thread that gets a program out of MPI when its set changes. It takes three steps, since:
//
// - a frozen peer gives no MPI error, so the communicators are revoked;
// - a long send outlasts that until its receiver declines it, so MPI is kept turning over;
// - a frozen receiver declines nothing, so if that is not enough, those who left the set are
// killed.
#pragma once

#include <map>
#include <mutex>
#include <thread>

#include "generation.hpp"
#include "pset.hpp"

namespace pset::mpi {

class Watcher {
 public:
  // Once, after MPI_Init.
  static void prepare_mpi();

  explicit Watcher(Process& process);
  ~Watcher() { release(); }

  // Interrupts `generation` as soon as `whole` is superseded or the process is evicted.
  void watch(Set whole, std::shared_ptr<Generation> generation);
  // The program has come out of MPI, and is done with that generation.
  void release();

 private:
  void run(const std::stop_token& stop);
  void look();
  void kill_the_departed();
  void report_the_killed();

  Process& process_;
  std::mutex mutex_;
  Set whole_;
  std::shared_ptr<Generation> generation_;  // empty once released
  std::optional<Clock::time_point> revoked_;
  uint64_t killed_through_ = 0;                  // a version of the set
  std::map<uint32_t, Clock::time_point> dying_;  // world ranks, and when their death was ordered
  std::jthread thread_;                          // last, so that it stops before the rest goes
};

}  // namespace pset::mpi
