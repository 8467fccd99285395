// Judges the ranks' waits in MPI by what the log says of the world's other nodes.
#pragma once

#include "base/running_timer.hpp"
#include "launch/world/rank_group.hpp"
#include "local/supervision_client.hpp"

namespace pset::launch {

class PeerWaits {
 public:
  // `world` is always the last that was started.
  PeerWaits(const Plan& plan, const World& world, Crew& crew, const SupervisorLink& daemon)
      : plan_(plan), world_(world), crew_(crew), daemon_(daemon) {}

  // Tells the log of our ranks' long wait in MPI_Init, and the Crew of most other nodes'. Returns
  // true while our ranks wait for ranks that will never come.
  [[nodiscard]] bool serve(Time now);

 private:
  [[nodiscard]] bool have_ranks_fallen_quiet(Time now, Duration elapsed);

  const Plan& plan_;
  const World& world_;
  Crew& crew_;
  const SupervisorLink& daemon_;
  RunningTimer timer_{plan_.policy.longest_nap()};
  Duration in_init_for_{};
  Duration deserted_for_{};  // in a fence, after a node has gone from a job that has failed
  Duration quiet_for_{};     // the same, since a rank last wrote anything
  uint64_t written_ = 0;
  Time measure_at_;
  SetName told_of_;  // the last world whose wait in MPI_Init we have told the log
  Errand<Result<>> request_;
};

}  // namespace pset::launch
