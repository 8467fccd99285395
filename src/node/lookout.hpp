// A daemon's part in finding the dead: whom it doubts, and how testimony gets to the coordinator.
//
// It doubts a child that has not answered a beat, a late node that it observes, and, as the
// coordinator's child or heir, a coordinator whose beat is overdue. A candidate's heirs doubt it
// likewise. It proves its side paths to all of those nodes beforehand, and to its neighbours in the
// roster, which it then doubts as their observers do.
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
        settings_(patience.settings()),
        directory_(directory),
        tree_(tree),
        proofs_(settings_),
        witness_(membership, patience, proofs_) {}

  // Takes each new routine beat of the present coordinator. An `heir` is among the first to stand.
  void beat(Time now, Address from, const Wave& wave, bool heir);
  // Until the next beat. A laggard can't be elected, and its beats are late since its link is full.
  void leave_coordinator_to_others() { overdue_at_ = kNever; }
  // This daemon is among the first to stand if that candidate fails.
  void await_candidate(Time now, NodeId candidate);
  void heard(Time now, Address peer) { witness_.heard(now, peer); }
  void accepted(Time now, Address peer) { witness_.accepted(now, peer); }
  void refused(Time now, Address peer) { witness_.refused(now, peer); }
  void side_news(Time now, Address peer, SideNews news) {
    proofs_.note(now, peer, news);
    witness_.side_news(now, peer, news);
  }
  void flapped(Time now, Address peer, Duration ago) { witness_.flapped(now, peer, ago); }
  void link_open(Time now, Address peer, Time acknowledged, Time sent, Duration overdue) {
    witness_.link_open(now, peer, acknowledged, sent, overdue);
  }
  void failed_to_probe(Address peer) { witness_.failed_to_probe(peer); }
  // After a long stall of this daemon's, what it finds may be another outage.
  void stalled(Duration length) {
    if (length > settings_.ride_through() / 2) witness_.forget();
    proofs_.stalled(length);
  }
  // From further down the tree.
  void pass_on(Testimonies testimonies);

  // Adds the probes that are due, and returns what is to go up.
  [[nodiscard]] Testimonies flush(Time now, bool in_touch, std::vector<Address>& probes);
  [[nodiscard]] std::vector<Address> take_pings() { return witness_.take_pings(); }
  [[nodiscard]] std::vector<Address> take_nudges() { return witness_.take_nudges(); }
  [[nodiscard]] std::vector<Address> take_side_checks() { return proofs_.take_checks(); }
  [[nodiscard]] std::vector<Address> take_side_probes() { return witness_.take_side_probes(); }
  [[nodiscard]] std::vector<Address> take_side_nudges() { return witness_.take_side_nudges(); }
  [[nodiscard]] std::vector<Address> take_summonses() { return witness_.take_summonses(); }
  [[nodiscard]] ArpWait own_arp_wait(Time now) const { return proofs_.own_wait(now); }
  // The result of the last ArpSurvey.
  [[nodiscard]] const std::optional<ArpWaits>& arp_waits() const { return arp_waits_; }
  // The coordinator or candidate, if its beat is overdue and its kernel silent.
  [[nodiscard]] std::optional<NodeId> silent_coordinator(Time now) const;
  // This daemon reached a majority at `polled_at`. Tells whether the last coordinator was out then.
  [[nodiscard]] std::optional<Outage> coordinators_outage(Time polled_at) const;
  [[nodiscard]] std::vector<std::string> take_notes() { return witness_.take_notes(); }
  [[nodiscard]] Time deadline() const {
    return std::min({witness_.deadline(), overdue_at_, candidate_due_});
  }

 private:
  void doubt(Time now, NodeId node, bool alone = false);
  void doubt_neighbours(Time now, const Bitmap& late);
  void check_side_paths(Time now, NodeId self, const Bitmap& late, bool watches_coordinator);
  [[nodiscard]] bool has_turn(NodeId node) const;

  const Membership& membership_;
  const Patience& patience_;
  const Settings& settings_;
  const Directory& directory_;
  Tree& tree_;
  SideProofs proofs_;
  Witness witness_;
  std::optional<ArpWaits> arp_waits_;
  std::vector<NodeId> side_peers_;  // whose side paths are checked in this round of beats
  std::optional<NodeId> coordinator_;
  Time overdue_at_ = kNever;
  std::optional<NodeId> candidate_;
  Time candidate_due_ = kNever;
  uint32_t beats_ = 0;
  Testimonies upward_;
};

}  // namespace pset
