// Ranks of the MPI library that have left the job, and have outlived the rest of their block.
// Nobody else will write their results, so they run on beside later blocks, and need no lease.
#pragma once

#include <list>

#include "base/running_timer.hpp"
#include "launch/environment/shm_folder.hpp"
#include "launch/stdio/input_replay.hpp"
#include "launch/world/ranks.hpp"
#include "local/supervision_client.hpp"

namespace pset::launch {

class Leavers {
 public:
  // What is left of one block.
  struct Remnant {
    std::map<size_t, std::string> names;  // of the spared ranks, by position
    Ranks ranks;
    std::unique_ptr<Helper> pmix;  // Open MPI aborts a rank that loses its server
    Input::Pointer input;
    std::filesystem::path folder;
  };

  Leavers(const Plan& plan, Scratch& scratch, SupervisorLink& supervision)
      : plan_(plan), scratch_(scratch), supervision_(supervision) {}

  // Once Ranks::clear() is true.
  void adopt(Remnant remnant);
  [[nodiscard]] bool empty() const { return remnants_.empty(); }
  // A signal that asks them to exit also starts their --grace.
  void signal(int signal, Time sent_to_all = {});

  void watch(Poller& poller);
  // Reports each failure as the job's loss.
  void serve(Time now);

 private:
  // True once nothing is left of it.
  [[nodiscard]] bool serve(Remnant& remnant, Time now, Duration elapsed);

  const Plan& plan_;
  Scratch& scratch_;
  SupervisorLink& supervision_;
  std::list<Remnant> remnants_;
  int asked_by_ = 0;  // a signal, to exit
  Duration asked_for_{};
  RunningTimer timer_{plan_.policy.longest_nap()};
};

}  // namespace pset::launch
