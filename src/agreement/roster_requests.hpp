// What daemons and operators ask of the roster, and how the coordinator makes one change of it.
#pragma once

#include <functional>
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
  bool expired = false;      // it takes its last seat to have expired, and not to be retired
  PSET_FIELDS(seat, seats_known, expired)
};

// One command's. It is granted whole or not at all.
struct Retirement {
  std::vector<NodeId> nodes;
  bool forced = true;  // even if that leaves a rank vacant or a set empty
  Time lapses{};       // the coordinator fills this in
  PSET_FIELDS(nodes, forced)
};

struct RosterRequests {
  std::vector<AdmitRequest> admit;
  std::vector<JoinRequest> join;
  std::vector<Retirement> retire;

  [[nodiscard]] size_t size() const { return admit.size() + join.size() + retire.size(); }
  void merge(const RosterRequests& other);
  PSET_FIELDS(admit, join, retire)
};

// What the coordinator hears of the daemons now.
struct Hearing {
  const Bitmap& standing;  // heard in good standing
  const Bitmap& missing;   // have given no vote for the node timeout
  const Bitmap& gone;      // for much longer
  Bitmap expiring = {};    // see Expiry::due()
  // Whether the sets can do without these nodes' processes.
  std::function<bool(const std::vector<NodeId>&)> can_spare = {};
};

// The coordinator's side. Each request is sent once, so it waits here until it is done or moot.
class RosterQueue {
 public:
  void add(Time now, const RosterRequests& requests);
  // Call it with the committed roster, while no round is under way.
  void drop_settled(Time now, const Roster& roster);
  [[nodiscard]] bool empty() const { return waiting_.size() == 0; }
  // The seats whose daemons wait to be admitted.
  [[nodiscard]] Bitmap applicants(const Roster& roster) const;

  // Null if nothing is to change. Joins and retirements that would leave those in good standing
  // short of a majority go on waiting. To retire an expired seat is to retire the one in which its
  // daemon has joined again, too.
  [[nodiscard]] std::shared_ptr<const RosterChange> plan(const Roster& roster,
                                                         const Hearing& hearing);

 private:
  RosterRequests waiting_;
  bool resizing_is_next_ = false;
};

}  // namespace pset
