// How a daemon that has lost its place in the tree shows that it is alive. Its observers will try
// it, but a firewall that drops their probes drops their new links too. So it opens the links, and
// turns to its last parent, with whom it has one. Its last calls go to the coordinator too,
// unless its parent's kernel answers. The job is then only slow, and a call from every daemon would
// starve the coordinator further.
//
// If its parent has no beats either, the coordinator is at fault, and the whole job must not call.
//
// Before its first beat it has no parent, and after a long cut its calls are used up. It then asks
// any peer that has answered its pull and is in touch. It keeps asking its last parent too, since
// that link may be the only one that a firewall has left it.
#pragma once

#include <vector>

#include "agreement/membership.hpp"
#include "agreement/wave.hpp"

namespace pset {

class Keepalive {
 public:
  // Both must outlive it.
  Keepalive(const Membership& membership, const Patience& patience)
      : membership_(membership), patience_(patience) {}

  // Takes each new routine beat of the present coordinator.
  void beat(Time now, Address from, NodeId coordinator);
  void pong(Address from, bool has_beat);
  // The peer's kernel has accepted a probe.
  void accepted(Address peer) { parent_is_up_ |= peer == parent_; }
  [[nodiscard]] bool has_beat(Time now) const;
  [[nodiscard]] bool has_nobody_to_call(Time now) const {
    return step_at_ == kNever && !has_beat(now);
  }

  // The daemons to ping now. `last` is that beat's bulletin.
  [[nodiscard]] std::vector<Address> take_pings(Time now, const Bulletin& last);
  // Its last parent and the coordinator are asked for beats. Observers send those anyway.
  [[nodiscard]] bool asks_for_beats(Address peer) const;
  [[nodiscard]] bool wants_probe(Address pinged) const;
  [[nodiscard]] bool misses_beats(Time now) const { return now >= step_at_; }
  [[nodiscard]] Time deadline() const { return std::min(step_at_, remind_at_); }

 private:
  const Membership& membership_;
  const Patience& patience_;
  NodeId coordinator_;
  Address parent_;
  Time beat_at_ = Time::min();
  Time step_at_ = kNever;
  uint32_t steps_ = 0;       // it asks its parent and calls its observers in turn
  Time remind_at_ = kNever;  // its parent, once the calls are used up
  bool parent_waits_ = false;
  bool parent_is_up_ = false;
};

}  // namespace pset
