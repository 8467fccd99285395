// The thread that gets a program out of MPI when its set changes. It takes three steps, since:
//
// - a frozen peer gives no MPI error, so the communicators are revoked;
// - a long send outlasts that until its receiver declines it, so MPI is kept turning over;
// - some calls outlast even that, so in the end this rank exits, and a spare takes its place.
//
// A send to a rank that has been evicted ends when the launcher reports that rank as dead.
// While the program is outside MPI, this thread also moves the messages that it has left behind.
// It also ends a rank whose death of SIGTERM was put off.
#pragma once

#include <mutex>
#include <thread>

#include "generation.hpp"
#include "pset.hpp"
#include "standstill.hpp"

namespace pset::mpi {

class Watcher {
 public:
  // Once, after MPI_Init.
  static void prepare_mpi();

  explicit Watcher(Process& process);
  ~Watcher() { release(); }

  // Interrupts `generation` as soon as `whole` is superseded or the process is evicted.
  void watch(Set whole, std::shared_ptr<Generation> generation);
  // Revokes it now. Returns whether the other members have yet to be given a reason to do the same.
  bool interrupt();
  // The program has come out of MPI, and is done with that generation.
  void release();
  // Whether a fault may have made one of the program's MPI calls fail since its last rebuild.
  bool sees_fault();

 private:
  void run(const std::stop_token& stop);
  void look();
  void note_interruptions(pset_state state);
  // Returns the milliseconds until it is due again.
  int move_messages();
  bool is_change_only_foretold();
  bool is_meeting_expected();
  void note_standstill(Clock::duration turn);

  Process& process_;
  std::mutex mutex_;
  Set whole_;
  std::optional<Set> successor_;            // its newest that is known
  bool may_be_finishing_ = false;           // that version may have come from a leave
  std::shared_ptr<Generation> generation_;  // empty once released
  std::optional<Clock::time_point> revoked_;
  Clock::time_point moved_at_;
  Standstill standstill_;
  bool is_change_agreed_ = false;
  bool has_same_members_ = false;  // the version that it made
  Clock::time_point in_touch_since_;
  Clock::time_point looked_at_ = Clock::now();
  uint64_t pieces_ = 0;  // as last seen
  std::jthread thread_;  // last, so that it stops before the rest goes
};

}  // namespace pset::mpi
