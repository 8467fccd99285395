// A second, idle link to a neighbour in the tree. TCP has nothing to repeat on it, so it works the
// moment that an outage ends, even if a firewall has since begun to drop new links.
#pragma once

#include "wire/link.hpp"

namespace pset {

class Standby {
 public:
  void want() { wanted_ = true; }
  // The peer has just been heard on `current`. True if a standby is to be dialled now.
  [[nodiscard]] bool heard(Time now, const Link& current, const LinkTimes& times);
  // One has opened. Of two, the one that is not kept goes idle.
  void keep(Link& link);
  void forget(const Link& link);
  // Asks the peer's kernel for an acknowledgement.
  void nudge(Time now);
  // For how long one is overdue; 0 if none is, or there is no link.
  [[nodiscard]] Duration silence(Time now) const;

  // Null unless it is open.
  [[nodiscard]] Link* link() const { return link_; }
  [[nodiscard]] bool is_missing() const { return wanted_ && link_ == nullptr; }

 private:
  Link* link_ = nullptr;
  Time dial_at_ = kNever;
  Time nudged_at_ = kNever;  // first, since the link last held nothing
  bool wanted_ = false;
  bool delays_acknowledgements_ = false;  // it may, since it has written
};

}  // namespace pset
