// A daemon's part in finding the dead: whom it doubts, and how testimony gets to the coordinator.
//
// It doubts a child that has not answered a beat, a late node that it observes, and, as the
// coordinator's child or observer, a coordinator whose beat is overdue.
#pragma once

#include <optional>
#include <vector>

#include "detector/witness.hpp"
#include "directory/directory.hpp"
#include "overlay/tree.hpp"

namespace pset {

class Lookout {
 public:
  // All must outlive it.
  Lookout(const Membership& membership, const Patience& patience, const Directory& directory,
          Tree& tree)
      : membership_(membership),
        patience_(patience),
        directory_(directory),
        tree_(tree),
        witness_(membership, patience) {}

  // Takes each new routine beat of the present coordinator.
  void beat(Time now, Address from, NodeId coordinator, const Bulletin& bulletin);
  void heard(Address peer) { witness_.heard(peer); }
  void accepted(Address peer) { witness_.accepted(peer); }
  // After a long stall of this daemon's, what it finds may be another outage.
  void forget() { witness_.forget(); }
  // From further down the tree.
  void pass_on(const Testimonies& testimonies);

  // Adds the probes that are due, and returns what is to go up.
  [[nodiscard]] Testimonies flush(Time now, bool in_touch, std::vector<Address>& probes);
  [[nodiscard]] std::vector<Address> take_pings(Time now) {
    return witness_.take_pings(now, coordinator_);
  }
  [[nodiscard]] std::vector<std::string> take_notes() { return witness_.take_notes(); }
  [[nodiscard]] Time deadline() const { return std::min(witness_.deadline(), overdue_at_); }

 private:
  void doubt(Time now, NodeId node);

  const Membership& membership_;
  const Patience& patience_;
  const Directory& directory_;
  Tree& tree_;
  Witness witness_;
  std::optional<NodeId> coordinator_;
  bool observes_coordinator_ = false;
  Time overdue_at_ = kNever;
  Testimonies upward_;
};

}  // namespace pset
