// Times the stages of one coordinator's repairs. Each entry carries the times that are new since
// the last, so the record costs no round, and a repair's last stage waits for the job's next entry.
#pragma once

#include <deque>
#include <set>
#include <string>

#include "detector/judge.hpp"
#include "directory/directory.hpp"
#include "directory/repair_stages.hpp"

namespace pset {

class RepairTimer {
 public:
  // `directory` must outlive it.
  explicit RepairTimer(const Directory& directory) : directory_(directory) {}

  // They go into the next batch.
  void note(Time now, const Verdicts& verdicts);
  // Call it for each batch that is planned.
  void note(Time now, const Batch& batch);
  void note(const Arrival& arrival);
  // Returns that round's Entry::stages.
  [[nodiscard]] std::optional<std::string> begin_round(Time now);
  // It may be repeated.
  void end_round(Time now);

 private:
  struct Repair {
    RepairStages stages;
    Time stage_began;
    std::set<std::string> sets;
    ProcessId last_to_arrive;
    bool met = false;
    size_t logged_stages = 0;

    // Only if that is the stage under way.
    void end(RepairStages::Stage stage, Time now);
  };

  void open(Time now, const Change& change);
  void note(const Met& met);

  const Directory& directory_;
  std::deque<Repair> repairs_;
  std::vector<Duration> before_plan_;  // the first stages of the next batch's repair
  Time round_began_{};
  Time round_ended_{};  // kNever while it is under way
};

}  // namespace pset
