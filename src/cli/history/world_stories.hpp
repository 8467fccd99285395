// The story of each world that a job declares. A world has its own faults, outages and lost work,
// which no other world's progress ends.
#pragma once

#include <map>

#include "cli/history/fault_ledger.hpp"

namespace pset::cli {

class WorldStories {
 public:
  struct World {
    FaultLedger faults;
    Chronicle story;  // with only its milestones, planned losses and time down, until close()
  };

  explicit WorldStories(const Replay& replay) : replay_(replay) {}

  // Null unless the job declares a world of that name.
  [[nodiscard]] World* find(const std::string& name);
  // As FaultLedger::advance(), for the worlds that the change is about.
  void advance(const Event& event);
  // The daemons have been down for so long.
  void stand_still(Duration time);
  // Gives the job, whose own story is complete, its worlds, and its faults their longest outages.
  void close(Chronicle& job) &&;

 private:
  [[nodiscard]] Chronicle close(const WorldRecord& record, const Chronicle& job);

  const Replay& replay_;
  std::map<std::string, World> worlds_;
};

}  // namespace pset::cli
