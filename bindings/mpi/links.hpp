// A connection that breaks makes two living ranks dead to each other's MPI, so no communicator can
// hold both. One end of each such link therefore makes way for a spare.
//
// A rank reports the members that it has lost in a set, `pset-lost.ID`. A meeting gives all members
// the same view, and so the same reports, from which each chooses the same nodes.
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
  // for this process.
  bool approve(const Result& meeting, const std::vector<uint32_t>& lost);
  // Before each meeting. Does what a refusal has left to do, which may kill this process; after an
  // error, the next call goes on. Returns whether another member is making way.
  bool resume(Clock::time_point deadline);

 private:
  void erase_spent_reports(const View& view);

  Process& process_;
  std::optional<Change> report_;  // yet to be published
  Set to_meet_on_;
  Request erasure_;
};

}  // namespace pset::mpi
