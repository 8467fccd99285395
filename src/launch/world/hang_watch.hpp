// A launcher's part in finding a hang, and in what the log asks of a running world.
//
// Rank 0's launcher alone declares a hang, in the log. Each launcher then runs --on-hang, and ends
// the world only when all have: a rank whose peer is killed may abort before its stack is taken.
//
// In place, a world ends by a new version. That frees the ranks which wait in MPI, so only those
// that then stay away from the rebuild are killed.
#pragma once

#include "launch/policy/hang_clock.hpp"
#include "launch/world/progress.hpp"
#include "launch/world/rank_group.hpp"
#include "local/supervision_client.hpp"
#include "os/shell_command.hpp"

namespace pset::launch {

// For one world.
class Watchdog {
 public:
  Watchdog(const Plan& plan, const World& world, ProgressSigns& signs, Crew& crew, Output& output,
           Time now);

  // Returns why the node's ranks must go, once. `held_up` is Machine::holds_up_ranks().
  [[nodiscard]] std::vector<RankFailed> serve(Time now, const SupervisorLink& daemon, bool held_up);

 private:
  void count_time(Time now, const SupervisorLink& daemon, bool held_up);
  // In place: whether a rank that has yet to come is held by a transfer that has moved on.
  [[nodiscard]] bool has_transfer_moved();
  void report(const WorldState& state);
  // True once every node has, or has had the time to.
  [[nodiscard]] bool inspect(Time now, const WorldState& state);
  void start_hooks();
  [[nodiscard]] RankFailed blame(Time now) const;
  // Each has its slot for a rank.
  [[nodiscard]] std::vector<RankFailed> find_stuck(const WorldState& state);
  // Among the ranks that the Crew has started.
  [[nodiscard]] size_t position_of(const LocalRank& rank) const;

  const Plan& plan_;
  const World& world_;
  ProgressSigns& signs_;
  Crew& crew_;
  Output& output_;
  uint32_t nodes_;
  HangClock clock_;
  Duration awaited_for_{};  // in place: of running time, since the world's end
  uint64_t transfer_marks_ = 0;
  Time counted_;
  uint64_t output_bytes_ = 0;  // then
  uint64_t reports_ = 0;
  Errand<Result<>> request_;
  std::optional<Time> inspected_by_;
  std::vector<Hook> hooks_;
  bool has_progressed_ = false;
  bool told_first_ = false;
  bool told_inspected_ = false;
  bool over_ = false;
};

}  // namespace pset::launch
