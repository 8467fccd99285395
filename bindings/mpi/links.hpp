// A connection that breaks makes two living ranks dead to each other's MPI, so no communicator can
// hold both. One end of each such link therefore makes way for a spare.
//
// A rank reports the members that it has lost in a set, `pset-lost.ID`. A death breaks connections
// too, so a link counts only once its other end has answered with a report of its own. A meeting
// gives all members the same reports, from which each chooses the same nodes.
#pragma once

#include <optional>
#include <vector>

#include "deadline.hpp"
#include "pset.hpp"

namespace pset::mpi {

class LinkRepair {
 public:
  explicit LinkRepair(Process& process) : process_(process) {}

  // Whether the meeting's members can make communicators. `lost` are those of them that have failed
  // for this process, which the call kills if it must make way.
  bool approve(const Result& meeting, std::vector<uint32_t> lost);
  // After a refusal: whether this process must publish a report, and then ask for a new version. If
  // not, another member's report or death will bring one.
  bool has_report() const { return report_.has_value(); }
  // Does nothing without one. After an error, the next call tries again.
  void publish_report(Clock::time_point deadline);

 private:
  void erase_spent_reports(const View& view);

  Process& process_;
  std::optional<Change> report_;  // yet to be published
  Request erasure_;
};

}  // namespace pset::mpi
