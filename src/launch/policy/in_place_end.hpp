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

  // `set` is the launchers'.
  explicit DeadEnds(std::string set) : set_(std::move(set)) {}

  // Every change of the log, in order.
  void learn(Time now, const Change& change);
  // Whether judge() could find anything.
  [[nodiscard]] bool is_near(const View& view) const;
  // How the job must end, if it must. An end with 0 is provisional, so a rank that then fails
  // still gives the job its status.
  [[nodiscard]] std::optional<End> judge(Time now, const View& view,
                                         const admin::Status& status) const;

 private:
  [[nodiscard]] bool lacks_a_leaver(const SetPointer& set) const;

  std::string set_;
  IdSet left_;
  bool has_any_left_ = false;
  std::optional<Time> evicted_at_;  // any process, last
  bool has_lost_member_ = false;
  std::set<std::string> met_;   // the sets that have met since then, and so made up for it
  std::optional<End> failure_;  // the last that was reported, unless a meeting has followed
};

}  // namespace pset::launch
