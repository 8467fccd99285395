// One node's part in saving the last commit when the log can't be reached. It reads no clock and
// makes no system call. flush/rescue.hpp has the rules by which a later job adopts what it writes.
//
// The node writes its own ranks' files, and then those second copies that nobody has written. Nodes
// may differ on which checkpoint was the last to be committed, so each writes its later ones too.
#pragma once

#include "flush/schedule.hpp"

namespace pset::flush {

class Rescuer {
 public:
  // A launcher that has been told to leave begins after an outage of so long, which no election
  // takes. Any other begins after Schedule::kLongStandstill.
  static constexpr Duration kShortestOutage = std::chrono::seconds(3);
  // Before the second copies, and before another try.
  static constexpr Duration kPause = std::chrono::seconds(2);

  // `word` is random, and goes into files' names.
  Rescuer(Options options, std::string word)
      : options_(std::move(options)), word_(std::move(word)) {}

  void progressed() { task_.progressed(); }
  void finished(Result<Findings> outcome) { task_.finished(std::move(outcome)); }
  // `facts` are the last that a daemon in touch has shown, `outage` ago.
  [[nodiscard]] std::vector<Effect> step(Duration outage, const Facts& facts,
                                         const Launcher& launcher);
  // The log can be reached again.
  [[nodiscard]] std::vector<Effect> stop();

  // Whether the node had something to write at the last step, now or later.
  [[nodiscard]] bool is_at_work() const { return is_at_work_; }
  // Whether it has written all that it has of some checkpoint in this outage.
  [[nodiscard]] bool has_saved() const { return progress_.has_saved; }

 private:
  struct Progress {
    CheckpointId over;  // the last that is written or given up
    std::optional<CheckpointId> present;
    bool has_written_own = false;
    bool has_saved = false;
    Duration next_at{};
    std::optional<Duration> failing_since;
  };

  void start(CheckpointId id, const Facts& facts, const Launcher& launcher);
  void conclude(CheckpointId id, const Result<Findings>& outcome, Duration outage,
                const Facts& facts, const Launcher& launcher);

  Options options_;
  std::string word_;
  uint64_t tries_ = 0;
  Progress progress_;
  TaskSlot task_;
  bool is_at_work_ = false;
  std::vector<Effect> effects_;
};

}  // namespace pset::flush
