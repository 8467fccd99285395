// What daemons and operators ask of the roster, and how the coordinator makes one change of it.
#pragma once

#include <memory>
#include <vector>

#include "agreement/roster.hpp"

namespace pset {

struct AdmitRequest {
  Admission admission;
  Incarnation replaces;  // so that a delayed request can't push out a later incarnation
  PSET_FIELDS(admission, replaces)
};

struct JoinRequest {
  NewSeat seat;
  uint32_t seats_known = 0;  // so that a delayed request can't bring back a retired daemon
  PSET_FIELDS(seat, seats_known)
};

struct RosterRequests {
  std::vector<AdmitRequest> admit;
  std::vector<JoinRequest> join;
  std::vector<NodeId> retire;

  [[nodiscard]] size_t size() const { return admit.size() + join.size() + retire.size(); }
  void merge(const RosterRequests& other);
  PSET_FIELDS(admit, join, retire)
};

// What the coordinator hears of the daemons now.
struct Hearing {
  const Bitmap& standing;  // heard in good standing
  const Bitmap& missing;   // have given no vote for the node timeout
  const Bitmap& gone;      // for much longer
};

// Null if nothing is to change. Joins and retirements that would leave those in good standing short
// of a majority are left out, to be asked for again.
[[nodiscard]] std::shared_ptr<const RosterChange> plan_roster_change(const Roster& roster,
                                                                     const RosterRequests& requests,
                                                                     const Hearing& hearing);

}  // namespace pset
