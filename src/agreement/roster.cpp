#include "agreement/roster.hpp"

namespace pset {

Roster Roster::changed(const RosterChange& change) const {
  Roster next = *this;
  if (!change.added.empty()) {
    auto hosts = std::make_shared<std::vector<Host>>(*hosts_);
    hosts->reserve(hosts->size() + change.added.size());
    for (const NewSeat& seat : change.added) {
      if (next.seats() == kMaxNodes) break;
      next.voters_.set(NodeId(next.seats()));
      if (seat.incarnation == Incarnation()) next.absent_.set(NodeId(next.seats()));
      next.incarnations_.push_back(seat.incarnation);
      hosts->push_back(seat.host);
    }
    next.hosts_ = std::move(hosts);
  }
  for (const NodeId node : change.retired) next.voters_.clear(node);
  next.absent_.merge(change.absent);
  next.absent_ = (next.absent_ - change.returned) & next.voters_;
  for (const Admission& admission : change.admitted) {
    if (next.voters_.test(admission.node)) {
      next.incarnations_[admission.node.value] = admission.incarnation;
      next.absent_.clear(admission.node);
    }
  }
  return next;
}

std::optional<NodeId> Roster::seat_at(Address address) const {
  for (uint32_t seat = seats(); seat-- > 0;) {
    if ((*hosts_)[seat].address == address) return NodeId(seat);
  }
  return std::nullopt;
}

}  // namespace pset
