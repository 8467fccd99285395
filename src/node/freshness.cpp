#include "node/freshness.hpp"

#include <algorithm>
#include <utility>

namespace pset {
namespace {

constexpr size_t kMostArrears = 64;

}  // namespace

// A coordinator outlasts a ride-through without its majority, but not ARP's retry too. If nobody
// could succeed it meanwhile, the next candidate stands within two election timeouts.
Duration Freshness::span() const {
  return settings_.touch_span() + std::min(settings_.with_arp({}), 2 * settings_.election_timeout);
}

void Freshness::heard(Time real, const Wave& wave) {
  note_arrival(real, wave);
  if (const auto* beat = std::get_if<Beat>(&wave.question)) {
    note_upheaval(beat->bulletin.upheaval);
    // A coordinator that has lost its majority beats on for a while, and so takes back its last
    // beats.
    const Duration unbacked = beat->bulletin.unbacked;
    doubted_ = unbacked > 2 * settings_.beat_interval();
    claim(real, doubted_ ? real - std::min(unbacked, span()) : real);
  } else if (const auto* vote = std::get_if<Vote>(&wave.question)) {
    // No beat comes until the votes have been synced, but a majority is there.
    const Time backed_at = real - std::clamp(wave.sent() - vote->backed, Duration(), span());
    if (backed_at_ && real < lost_at() && backed_at - last_.lag > *backed_at_)
      claim(real, backed_at);
  } else if (!doubted_) {
    claim(real, real);
  }
}

// A relay may stall, and pass a wave on long after the job has been cut off. That shows in a longer
// gap between two arrivals than between the two starts. A lag that lasts is the path's own, or the
// clocks' drift, so it fades.
void Freshness::note_arrival(Time real, const Wave& wave) {
  const bool comparable = wave.date.clock == last_.date.clock;
  // A wave that is dated by an unknown clock may be of any age. In the job's first election that
  // does no harm, since there is no version yet.
  const auto* vote = std::get_if<Vote>(&wave.question);
  if (!comparable && !(vote && vote->last.index == Index(1))) needs_proof_ = true;
  const Duration gap = wave.date.time - last_.date.time;
  const Duration lag = comparable ? last_.lag + (real - last_.came) - gap - gap / 8 : Duration();
  last_ = {wave.date, real, std::max(lag, Duration())};
}

WaveDate Freshness::date(Time real, Incarnation self) const {
  if (last_.date.clock == Incarnation()) return {self, real.time_since_epoch()};
  return {last_.date.clock, last_.date.time + last_.lag + (real - last_.came)};
}

void Freshness::note_upheaval(Index index) {
  const std::optional<Time> since = std::exchange(beat_at_, last_.came - last_.lag);
  if (!arrears_.empty() && index <= arrears_.back().index) return;
  if (arrears_.size() < kMostArrears) arrears_.push_back({.since = since});
  arrears_.back().index = index;
}

void Freshness::claim(Time real, Time backed_at) {
  claimed_at_ = backed_at;
  if (backed_at_ && real >= lost_at() && !is_proving()) lost_ = needs_proof_ = true;
  if (!is_proving()) backed_at_ = std::max(proven_at_, backed_at - last_.lag);
}

void Freshness::stalled(Duration length) {
  needs_proof_ = needs_proof_ || (backed_at_ && length > settings_.ride_through());
}

// One ask at a time, so that a daemon that stalls again and again still gets its answers.
void Freshness::flush(Time now, Time real, Index applied) {
  std::erase_if(arrears_, [&](const Arrear& arrear) { return arrear.index <= applied; });
  if (proof_ && upstream_.confirmed() >= proof_->ticket) {
    proven_at_ = std::exchange(proof_, std::nullopt)->asked_at;
    // The answer may have taken long. Old waves came before it, unless there has been a new stall.
    backed_at_ = needs_proof_ ? proven_at_ : std::max(proven_at_, claimed_at_);
    if (!needs_proof_) last_.lag = {};
    lost_ = false;
  }
  if (!proof_ && std::exchange(needs_proof_, false)) proof_ = {upstream_.ask(now), real};
}

Time Freshness::until(Time real) const {
  if (!backed_at_) return {};
  const bool lost = lost_ || (real >= lost_at() && !is_proving());
  const Time heard_until = lost ? lost_at() : lost_at() + settings_.ride_through();
  if (arrears_.empty()) return heard_until;
  const std::optional<Time>& since = arrears_.front().since;
  return since ? std::min(heard_until, *since + span() + settings_.ride_through()) : Time();
}

}  // namespace pset
