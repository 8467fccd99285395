#include "node/touch.hpp"

#include <algorithm>
#include <utility>

namespace pset {

Duration touch_span(const Settings& settings) {
  return std::max(settings.node_timeout,
                  settings.ride_through() + settings.beat_interval() + settings.election_timeout);
}

// A coordinator that has lost its majority beats on for a while, and so takes back its last beats.
void Touch::heard_beat(Time real, Duration unbacked) {
  doubted_ = unbacked > 2 * settings_.beat_interval();
  claim(real, doubted_ ? real - std::min(unbacked, span()) : real);
}

void Touch::heard_other_wave(Time real) {
  if (!doubted_) claim(real, real);
}

void Touch::claim(Time real, Time backed_at) {
  claimed_at_ = backed_at;
  if (backed_at_ && real >= lost_at() && !is_proving()) lost_ = needs_proof_ = true;
  if (!is_proving()) backed_at_ = std::max(proven_at_, backed_at);
}

void Touch::stalled(Duration length) {
  needs_proof_ = needs_proof_ || (backed_at_ && length > settings_.ride_through());
}

// One ask at a time, so that a daemon that stalls again and again still gets its answers.
void Touch::flush(Time now, Time real) {
  if (proof_ && upstream_.confirmed() >= proof_->ticket) {
    proven_at_ = std::exchange(proof_, std::nullopt)->asked_at;
    // The answer may have taken long. Old waves came before it, unless there has been a new stall.
    backed_at_ = needs_proof_ ? proven_at_ : std::max(proven_at_, claimed_at_);
    lost_ = false;
  }
  if (!proof_ && std::exchange(needs_proof_, false)) proof_ = {upstream_.ask(now), real};
}

Time Touch::until(Time real) const {
  if (!backed_at_) return {};
  const bool lost = lost_ || (real >= lost_at() && !is_proving());
  return lost ? lost_at() : lost_at() + settings_.ride_through();
}

}  // namespace pset
