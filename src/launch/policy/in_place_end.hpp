// Tells when a job of the MPI library can't go on, since its ranks have left or died out. No
// meeting of launchers would show that, as it does for worlds that restart.
#pragma once

#include <set>

#include "directory/id_set.hpp"
#include "directory/view.hpp"
#include "launch/policy/in_place_recovery.hpp"
#include "local/admin.hpp"

namespace pset::launch {

class DeadEnds {
 public:
  // For the launcher of a rank that has crashed to report its status.
  static constexpr Duration kTimeToReport = std::chrono::seconds(5);

  // `set` is the launchers'. A meeting that lacks only leavers may wait for `stall` after their
  // exits, since a publish could still fill their ranks. 0 is for ever.
  DeadEnds(std::string set, Duration stall) : set_(std::move(set)), stall_(stall) {}

  // Every change of the log, in order.
  void learn(Time now, const Change& change);
  // Whether judge() could find anything.
  [[nodiscard]] bool is_near(const View& view) const;
  // How the job must end, if it must. An end with 0 is provisional, so a rank that then fails
  // still gives the job its status.
  [[nodiscard]] std::optional<End> judge(Time now, const View& view, const admin::Status& status);

 private:
  [[nodiscard]] std::optional<End> judge_wait_for_leavers(Time now, const View& view,
                                                          const admin::Status& status);
  [[nodiscard]] bool lacks_a_leaver(const SetPointer& set) const;

  std::string set_;
  Duration stall_;
  SetName awaited_;  // by a meeting that lacks leavers who have exited
  Time awaited_since_;
  IdSet left_;
  bool has_any_left_ = false;
  std::optional<Time> evicted_at_;  // any process, last
  bool has_lost_member_ = false;
  std::set<std::string> met_;   // the sets that have met since then, and so made up for it
  std::optional<End> failure_;  // the last that was reported, unless a meeting has followed
};

}  // namespace pset::launch
