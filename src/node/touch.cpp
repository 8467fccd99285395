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
  if (!believes(real)) return;
  backed_at_ = doubted_ ? std::max(proven_at_, real - std::min(unbacked, span())) : real;
}

void Touch::heard_other_wave(Time real) {
  if (!doubted_ && believes(real)) backed_at_ = real;
}

bool Touch::believes(Time real) {
  if (backed_at_ && real >= lost_at() && !is_proving()) lost_ = needs_proof_ = true;
  return !is_proving();
}

void Touch::stalled(Duration length) {
  needs_proof_ = needs_proof_ || (backed_at_ && length > settings_.ride_through());
}

// One ask at a time, so that a daemon that stalls again and again still gets its answers.
void Touch::flush(Time now, Time real) {
  if (proof_ && upstream_.confirmed() >= proof_->ticket) {
    backed_at_ = proven_at_ = std::exchange(proof_, std::nullopt)->asked_at;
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
