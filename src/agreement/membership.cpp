#include "agreement/membership.hpp"

namespace pset {

Membership::Membership(Address self, Incarnation incarnation, const std::vector<Host>& hosts,
                       RosterMaker maker)
    : address_(self), incarnation_(incarnation), maker_(std::move(maker)) {
  RosterChange listed;
  listed.added.reserve(hosts.size());
  for (const Host& host : hosts) listed.added.push_back({host, Incarnation()});
  committed_ = make(Index(), listed);
  refresh();
}

Roster Membership::make(Index index, const RosterChange& change) const {
  return maker_ ? maker_(committed_, index, change) : committed_.changed(change);
}

void Membership::appended(Index index, const RosterChange& change) {
  if (this->index() == Index(0)) committed_ = Roster();
  // A coordinator makes a change only once the one before is committed.
  committed_through(pending_index_);
  pending_ = make(index, change);
  pending_index_ = index;
  refresh();
}

void Membership::committed_through(Index index) {
  if (!pending_ || index < pending_index_) return;
  if (seat_ && !retired() && pending_->is_retired(*seat_)) retired_at_ = pending_index_;
  committed_ = std::move(*pending_);
  committed_index_ = pending_index_;
  pending_.reset();
  refresh();
  if (!seat_) return;
  const bool mine = committed_.incarnation(*seat_) == incarnation_;
  replaced_ = admitted() && !mine;
  if (mine) admitted_to_ = seat_;
}

void Membership::restore(Index index, const Roster& roster) {
  if (this->index() == Index(0)) committed_ = Roster();
  committed_through(pending_index_);
  pending_ = roster;
  pending_index_ = index;
  refresh();
  committed_through(index);
}

void Membership::cut_from(Index index) {
  if (!pending_ || pending_index_ < index) return;
  pending_.reset();
  refresh();
}

void Membership::refresh() {
  audience_ = committed_.voters();
  audience_.merge(latest().voters());
  seat_ = latest().seat_at(address_);
}

std::optional<NodeId> Membership::self() const {
  return seat_ && audience_.test(*seat_) ? seat_ : std::nullopt;
}

bool Membership::good_standing() const {
  const auto seat = self();
  if (!seat || latest().incarnation(*seat) != incarnation_) return false;
  // A seat that is only now being made has no past that this incarnation could have forgotten.
  return seat_is_new() || committed_.incarnation(*seat) == incarnation_;
}

bool Membership::quorum(const Tally& tally) const {
  return is_quorum(tally, committed_) && (!pending_ || is_quorum(tally, *pending_));
}

Shortfall Membership::shortfall(const Tally& tally) const {
  Shortfall shortfall{tally.turnout(), awaited(tally.alive, committed_), tally.no, tally.voteless};
  shortfall.turnout.standing = (tally.standing - committed_.absent()).count();
  if (pending_) shortfall.awaited.merge(awaited(tally.alive, *pending_));
  shortfall.has_majority = is_majority(tally.alive, committed_.voters());
  return shortfall;
}

}  // namespace pset
