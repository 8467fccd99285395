#include "detector/witness.hpp"

#include <algorithm>

#include "base/address.hpp"
#include "base/lists.hpp"

namespace pset {
namespace {

// A fifth of the packets may be lost each way, and all these probes then fail once in 3,500 times.
constexpr int kProbesInASample = 8;

}  // namespace

Duration Witness::sampling() const {
  return std::min(settings_.ride_through(), 5 * settings_.beat_interval()) / 25;
}

void Witness::doubt(Time now, NodeId node) {
  if (node == membership_.self() || !membership_.audience().test(node)) return;
  const Address address = membership_.latest().host(node).address;
  if (!is_unknown(address)) watches_.try_emplace(node, Watch{address, now, now, now});
}

void Witness::heard(Time now, Address peer) {
  std::erase_if(watches_, [&](const auto& item) {
    const auto& [node, watch] = item;
    if (watch.address != peer) return false;
    // The silence may have been this daemon's own, unless beats are coming.
    if (now >= watch.began + settings_.ride_through() / 10 &&
        now < beat_at_ + 2 * settings_.beat_interval()) {
      notes_.push_back(fmt::format("{} answered no probe for {} ms",
                                   membership_.latest().host(node).name,
                                   (now - watch.began).count() / 1000));
    }
    if (watch.told) ended_.push_back({{}, node, watch.began.time_since_epoch(), {}, true});
    return true;
  });
}

// While this daemon was out of contact, a node may have come back, rested and gone again.
void Witness::contact(Time now) {
  const Duration rest = std::max(settings_.ride_through(), 3 * settings_.beat_interval());
  const bool broken = now >= std::exchange(contact_at_, now) + rest;
  for (auto& [node, watch] : watches_) {
    if (broken) watch = {watch.address, now, now, now};
    if (!watch.in_touch_at && now > watch.began) watch.in_touch_at = now;
  }
}

void Witness::beat(Time now, Term term, Duration started) {
  beat_at_ = now;
  sample_ = {term, started};
  for (auto& [node, watch] : watches_) watch.probe_at = now;
}

void Witness::review(Time now, const Bitmap& late, const std::function<bool(NodeId)>& matters) {
  for (auto& [node, watch] : watches_) {
    if (late.test(node)) watch.named_at = now;
  }
  std::erase_if(watches_, [&](const auto& item) {
    return now > item.second.named_at + 2 * settings_.election_timeout || !matters(item.first);
  });
}

bool Witness::finds_silent(Time now, NodeId node) const {
  const auto watch = watches_.find(node);
  return watch != watches_.end() && now >= watch->second.began + sampling() / 2;
}

void Witness::flush(Time now, std::vector<Address>& probes, std::vector<Testimony>& testimony) {
  std::optional<Sample> taken;
  if (now >= beat_at_ + sampling()) taken = std::exchange(sample_, {});
  const auto self = membership_.self();
  if (!self) return forget();
  for (Testimony& ended : ended_) ended.witness = *self;
  move_onto(testimony, ended_);
  ended_.clear();
  for (auto& [node, watch] : watches_) {
    Testimony word{*self, node, watch.began.time_since_epoch()};
    if (taken && watch.began <= beat_at_) {
      word.sample = taken;
      word.sample->watched = std::max(beat_at_ - watch.in_touch_at.value_or(beat_at_), Duration());
    }
    const bool due = now >= watch.probe_at;
    if (word.sample || (due && !watch.told && now >= watch.began + sampling() / 4)) {
      watch.told = true;
      testimony.push_back(word);
    }
    if (!due) continue;
    probes.push_back(watch.address);
    if (watch.told) pings_.push_back(watch.address);
    watch.probe_at = now + spacing(now, watch);
  }
}

// Close together at both ends of a ride-through, where lost probes would lengthen an outage.
// Between them a gap is shorter than a sample, which therefore makes up for it.
Duration Witness::spacing(Time now, const Watch& watch) const {
  const Duration age = now - watch.began;
  if (age > 2 * Patience::longest_for_kernel(settings_)) return settings_.beat_interval();
  const bool may_be_last = sample_ && age >= settings_.ride_through();
  return age < sampling() || may_be_last ? sampling() / kProbesInASample : sampling() * 3 / 4;
}

Time Witness::deadline() const {
  Time earliest = sample_ && !watches_.empty() ? beat_at_ + sampling() : kNever;
  for (const auto& [node, watch] : watches_) earliest = std::min(earliest, watch.probe_at);
  return earliest;
}

}  // namespace pset
