#include "wire/standby.hpp"

namespace pset {

// Nudges keep the link known to the peer and to firewalls. One that went by a timer could fall into
// an outage, and leave TCP something to repeat.
bool Standby::heard(Time now, const Link& current, const LinkTimes& times) {
  if (link_ != nullptr) {
    dial_at_ = kNever;
    if (now >= link_->active() + times.standby_nudge) link_->nudge(now);
    return false;
  }
  if (!wanted_) return false;
  // The ends try in turn, since a firewall may let only one of them call.
  if (dial_at_ == kNever) dial_at_ = now + times.standby_dial * (current.dialed() ? 1 : 2);
  if (now < dial_at_) return false;
  dial_at_ = now + times.standby_nudge;
  return true;
}

void Standby::forget(const Link& link) {
  if (link_ == &link) link_ = nullptr;
}

}  // namespace pset
