#include "wire/standby.hpp"

#include <algorithm>
#include <utility>

namespace pset {

// Nudges keep the link known to the peer and to firewalls. One that went by a timer could fall into
// an outage, and leave TCP something to repeat.
bool Standby::heard(Time now, const Link& current, const LinkTimes& times) {
  if (link_ != nullptr) {
    dial_at_ = kNever;
    if (std::exchange(delays_acknowledgements_, false)) link_->acknowledge_at_once();
    if (now >= link_->active() + times.standby_nudge) nudge(now);
    return false;
  }
  if (!wanted_) return false;
  // The ends try in turn, since a firewall may let only one of them call.
  if (dial_at_ == kNever) dial_at_ = current.dialed() ? now : now + times.standby_dial;
  if (now < dial_at_) return false;
  dial_at_ = now + times.standby_nudge;
  return true;
}

void Standby::keep(Link& link) {
  link_ = &link;
  nudged_at_ = kNever;
  delays_acknowledgements_ = true;
}

void Standby::nudge(Time now) {
  if (link_ == nullptr || link_->muted()) return;
  if (link_->outflow().unacknowledged == 0) nudged_at_ = now;
  link_->nudge(now);
  delays_acknowledgements_ = true;
}

Duration Standby::silence(Time now) const {
  if (link_ == nullptr || now <= nudged_at_ || link_->outflow().unacknowledged == 0) return {};
  const Link::Ages ages = link_->ages();
  return std::max(std::min(now - nudged_at_, ages.acknowledged) - ages.round_trip, Duration());
}

void Standby::forget(const Link& link) {
  if (link_ == &link) link_ = nullptr;
}

}  // namespace pset
