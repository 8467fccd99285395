// How much work a fault undid. The log can tell only for sets on which checkpoints are committed.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "directory/view.hpp"

namespace pset::cli {

struct LostWork {
  int64_t checkpoint = 0;  // the last that was committed
  Duration time{};         // from then, or from the last restart if that is later, to the fault
};

class WorkLedger {
 public:
  // Call it for every change that commits a value or holds a meeting.
  void advance(Duration time, const Change& change, const View& view);
  // No set is known to have worked between these two times.
  void stand_still(Duration from, Duration to);
  // The set has lost a member. It does no more work until it, or a union of it, has met again.
  [[nodiscard]] std::optional<LostWork> interrupt(Duration time, const std::string& set);
  // The set's checkpoint in memory is lost. Returns the work that only such checkpoints held.
  [[nodiscard]] Duration lose_memory(const std::string& set);
  // The set goes on from that checkpoint on disk, or from the beginning. Returns the work that only
  // later checkpoints held.
  [[nodiscard]] Duration go_back(const std::string& set, std::optional<int64_t> checkpoint);

 private:
  struct Progress {
    int64_t checkpoint = 0;
    std::optional<Duration> working_since;
  };

  std::map<std::string, Progress> sets_;
  std::map<std::string, Duration> meeting_;  // when each set last restarted, if the log shows that
  std::map<std::string, int64_t> on_disk_;
  // The commits in memory since that, each with the work that it has added.
  std::map<std::string, std::vector<LostWork>> in_memory_;
};

}  // namespace pset::cli
