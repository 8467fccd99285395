// The rosters that a log puts in force, and this daemon's place in them.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "agreement/quorum.hpp"
#include "agreement/roster.hpp"

namespace pset {

// Roster::changed(), for the entry at that index; 0 is the host list.
using RosterMaker = std::function<Roster(const Roster& before, Index, const RosterChange&)>;

class Membership {
 public:
  // `hosts` stands in for the roster until the log has one. With a `maker`, simulated daemons can
  // share their rosters.
  Membership(Address self, Incarnation incarnation, const std::vector<Host>& hosts,
             RosterMaker maker = {});

  void appended(Index index, const RosterChange& change);
  void committed_through(Index index);
  void cut_from(Index index);
  // In place of all the entries up to a snapshot. `index` made its roster.
  void restore(Index index, const Roster& roster);

  [[nodiscard]] const Roster& committed() const { return committed_; }
  [[nodiscard]] const Roster& latest() const { return pending_ ? *pending_ : committed_; }
  // Of the entry that made latest(); 0 while that is the host list.
  [[nodiscard]] Index index() const { return pending_ ? pending_index_ : committed_index_; }
  [[nodiscard]] Index committed_index() const { return committed_index_; }
  // The voters of either roster: whom a wave must reach.
  [[nodiscard]] const Bitmap& audience() const { return audience_; }

  [[nodiscard]] Incarnation incarnation() const { return incarnation_; }
  // This daemon's seat in the audience.
  [[nodiscard]] std::optional<NodeId> self() const;
  [[nodiscard]] bool retired() const { return seat_ && !self() && !expired(); }
  // The job has given up its seat, so it may join again.
  [[nodiscard]] bool expired() const { return seat_ && committed_.expired().test(*seat_); }
  // Of the committed entry that retired it.
  [[nodiscard]] Index retired_at() const { return retired_at_; }
  // The entry that makes this daemon's seat is not yet known to be committed.
  [[nodiscard]] bool seat_is_new() const { return seat_ && seat_->value >= committed_.seats(); }
  [[nodiscard]] bool good_standing() const;
  // This incarnation is, or was, in the committed roster, in the newest seat at its address.
  [[nodiscard]] bool admitted() const { return seat_ && admitted_to_ == seat_; }
  // A later incarnation of this seat has been admitted.
  [[nodiscard]] bool replaced() const { return replaced_; }

  // Of both rosters while a change is under way.
  [[nodiscard]] bool quorum(const Tally& tally) const;
  // Why a tally is no quorum.
  [[nodiscard]] Shortfall shortfall(const Tally& tally) const;

 private:
  [[nodiscard]] Roster make(Index index, const RosterChange& change) const;
  void refresh();

  Address address_;
  Incarnation incarnation_;
  RosterMaker maker_;
  Roster committed_;
  Index committed_index_;
  std::optional<Roster> pending_;
  Index pending_index_;
  Bitmap audience_;
  std::optional<NodeId> seat_;
  Index retired_at_;
  std::optional<NodeId> admitted_to_;
  bool replaced_ = false;
};

}  // namespace pset
