#include "node/lease_holder.hpp"

#include "node/lease_lengths.hpp"

namespace pset {
namespace {

constexpr size_t kMostArrivals = 16;  // more beats than a coordinator takes replies to
constexpr size_t kMostRenewals = 64;

}  // namespace

void LeaseHolder::note_arrival(Time real, const Wave& wave) {
  const auto* beat = std::get_if<Beat>(&wave.question);
  if (!beat || !beat->routine) return;
  // A second copy of a beat may come long after the reply to the first.
  if (!arrivals_.empty() && std::pair(beat->log.term, wave.id.number) <=
                                std::pair(arrivals_.back().term, arrivals_.back().beat.number)) {
    return;
  }
  const Membership& membership = log_.membership();
  const auto self = membership.self();
  const bool listed = self && membership.latest().incarnation(*self) == membership.incarnation() &&
                      membership.index() <= std::min(beat->roster_index, log_.matched());
  if (arrivals_.size() == kMostArrivals) arrivals_.pop_front();
  arrivals_.push_back({beat->log.term, wave.id, real, listed});
}

void LeaseHolder::renew(Incarnation origin, const Bulletin& bulletin) {
  const Membership& membership = log_.membership();
  const auto self = membership.self();
  for (const Grant& grant : bulletin.grants) {
    if (!self || !grant.seats.test(*self)) continue;
    const auto arrival = std::ranges::find(arrivals_, WaveId{origin, grant.beat}, &Arrival::beat);
    if (arrival == arrivals_.end()) continue;
    if (!arrival->listed && std::ranges::count(grant.unlisted, membership.incarnation()) == 0)
      continue;
    // The beat came before its reply was heard, so this is no later than its true start.
    const Time began = arrival->at - grant.round_trip;
    add({bulletin.upheaval, began + short_lease(settings_), began + settings_.lease(),
         bulletin.voters});
  }
}

void LeaseHolder::extend(const Extension& extension) {
  const Time asked_at(extension.asked_at);
  add({.needs = extension.needs,
       .until = extension.narrow > Duration() ? asked_at + extension.narrow : Time(),
       .giver = extension.giver,
       .broad_until = asked_at + extension.length});
}

void LeaseHolder::add(Renewal renewal) {
  if (renewals_.size() == kMostRenewals) renewals_.pop_back();
  renewals_.push_back(renewal);
}

void LeaseHolder::flush(Index applied) {
  std::erase_if(renewals_, [&](const Renewal& renewal) {
    if (renewal.needs > applied) return false;
    until_ = std::max(until_, renewal.until);
    if (renewal.ceiling > ceiling_) voters_ = renewal.voters;
    ceiling_ = std::max(ceiling_, renewal.ceiling);
    if (renewal.broad_until > until_)
      backers_[renewal.giver] = std::max(backers_[renewal.giver], renewal.broad_until);
    return true;
  });
  if (!backers_.empty()) extend_broadly();
}

void LeaseHolder::extend_broadly() {
  Breadth breadth(voters_);
  if (const auto self = log_.membership().self()) breadth.add(*self, ceiling_);
  for (const auto& [seat, until] : backers_) breadth.add(seat, until);
  // A later grant may ask for more breadth, so this must not reach beyond the present one's
  // ceiling.
  until_ = std::max(until_, std::min(breadth.until(), ceiling_));
  std::erase_if(backers_, [&](const auto& backer) { return backer.second <= until_; });
}

}  // namespace pset
