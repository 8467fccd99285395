// This daemon's part of the tree, and its mending.
//
// There is no agreed shape. Whoever is given an arc of the ring splits it, serves its own part in
// the same way, and hands each other part to one member of that part. When that relay is late, any
// other member that answers a ping takes its place. So the fan-out stays bounded however many die,
// and any daemon can be the root of the same links.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "agreement/membership.hpp"
#include "overlay/message.hpp"

namespace pset {

struct Child {
  Arc arc;
  Address address;
};

class Tree {
 public:
  Tree(const Membership& membership, const Patience& patience, Outbox& outbox)
      : membership_(membership), patience_(patience), outbox_(outbox) {}

  // Whom to send a wave that this daemon must spread over `arc`. The origin is left out.
  [[nodiscard]] std::vector<Child> children(Time now, Arc arc, NodeId origin);
  [[nodiscard]] size_t seats_in(Arc arc) { return members(arc).size(); }
  [[nodiscard]] bool holds_any(Arc arc, const Bitmap& seats);
  // Daemons to pass over when a relay is first chosen.
  void avoid(Bitmap nodes) { avoided_ = std::move(nodes); }

  // If it is for a beat, which needs no disk, the child is soon in doubt.
  void await(Time now, Arc arc, bool beat);
  [[nodiscard]] std::vector<NodeId> take_doubts(Time now);
  void heard(Address peer);
  // It has answered a beat after so long. Unless its link is `full`, that may have been chance.
  void note_round_trip(Address peer, Duration time, bool full = false);
  // A relay that says that it is stuck stays late, whatever else is heard of it.
  void note_stuck(Time now, Address peer, bool stuck);
  void lost(Time now, Address peer);
  // The arcs that `peer` takes over by answering a ping.
  [[nodiscard]] std::vector<Child> adopt(Address peer);
  [[nodiscard]] bool late(Arc arc) const;
  // How many children have been sent a wave lately, and are not late.
  [[nodiscard]] uint32_t working_children(Time now) const;
  [[nodiscard]] std::vector<NodeId> working_relays(Time now) const;
  // One of those, but none of `except`, that serves a seat which is `wanted`.
  [[nodiscard]] std::optional<Address> find_child(Time now, std::span<const Address> except,
                                                  const std::function<bool(NodeId)>& wanted);

  void tick(Time now);
  [[nodiscard]] Time deadline() const;

 private:
  struct Branch {
    Arc arc;
    NodeId relay;
    Address address;
    NodeId origin;  // of the last wave
    Time used_at;
    Time due = kNever;  // when the relay is late or, if it already is, the next pings go out
    bool late = false;
    uint32_t pinged = 0;
    Time doubt_at = kNever;
    Duration round_trip{};  // about the least that its replies to beats have lately taken
    bool proven = false;    // the relay has been heard since it was chosen
    bool stuck = false;
  };

  void split(Time now, Arc arc, NodeId origin, std::vector<Child>& children);
  void delegate(Time now, Arc arc, NodeId origin, std::vector<Child>& children);
  void look_for_relay(Time now, Branch& branch);
  [[nodiscard]] std::span<const NodeId> members(Arc arc);
  [[nodiscard]] Address address_of(NodeId node) const;
  [[nodiscard]] bool is_working(Time now, const Branch& branch) const {
    return !branch.late && now < branch.used_at + 2 * patience();
  }
  [[nodiscard]] Duration patience() const { return patience_.for_reply(); }

  const Membership& membership_;
  const Patience& patience_;
  Outbox& outbox_;
  Bitmap audience_;
  std::vector<NodeId> ring_;  // audience_ in key order; a leaf never needs it
  Bitmap avoided_;
  std::vector<Branch> branches_;
};

}  // namespace pset
