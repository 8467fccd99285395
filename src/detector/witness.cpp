#include "detector/witness.hpp"

#include <algorithm>

#include "base/address.hpp"
#include "base/lists.hpp"

#include "base/px.hpp"
namespace pset {
namespace {

// A fifth of the packets may be lost each way, and all these probes then fail once in 3,500 times.
constexpr int kProbesInASample = 8;
// In so many samples' time, four side probes in a row have gone unanswered.
constexpr int kSamplesOfANewOutage = 3;
// Linux's least time before TCP's first retry, and a little over its delay of an acknowledgement.
constexpr Duration kFirstRetry = std::chrono::milliseconds(200);
constexpr Duration kAcknowledgementDelay = std::chrono::milliseconds(45);

}  // namespace

Duration Witness::sampling() const {
  return std::min(settings_.ride_through(), 5 * settings_.beat_interval()) / 25;
}

// While beats are slow so are probes, and thousands of needless words would slow both further.
Time Witness::tell_at(const Watch& watch) const {
  const Duration beat = settings_.beat_interval();
  Duration slowness = std::clamp(2 * patience_.seen().reply.length - beat, {}, 4 * beat);
  if (px(128) && watch.alone) slowness = std::min(slowness, patience_.of_others() - beat);
  if (px(256) && watch.alone) slowness = {};
  return watch.began + sampling() / 4 + slowness;
}

std::optional<Address> Witness::address_of(NodeId node) const {
  if (node == membership_.self() || !membership_.audience().test(node)) return std::nullopt;
  const Address address = membership_.latest().host(node).address;
  return is_unknown(address) ? std::nullopt : std::optional(address);
}

void Witness::doubt(Time now, NodeId node, bool alone) {
  const std::optional<Address> address = address_of(node);
  std::erase_if(spared_until_, [&](const auto& item) { return now >= item.second; });
  if (!address || spared_until_.contains(*address)) return;
  watches_.try_emplace(
      node,
      Watch{.address = *address, .began = now, .probe_at = now, .named_at = now, .alone = alone});
}

void Witness::heard(Time now, Address peer) {
  spared_until_.erase(peer);
  walls_.heard(now, peer);
  for (const auto& [node, watch] : watches_) {
    if (watch.address == peer && watch.told) walls_.check(now, node, peer, true);
  }
  end(now, peer);
}

void Witness::link_open(Time now, Address peer, Time acknowledged, Time sent, Duration overdue) {
  walls_.heard(acknowledged, peer);
  // Beats keep the link busy, so the outage began within one of the last acknowledgement.
  const Time missed = acknowledged + settings_.beat_interval() + settings_.doubt_delay();
  for (auto& [node, watch] : watches_) {
    if (watch.address != peer) continue;
    if (watch.told && acknowledged > watch.began) return heard(now, peer);
    watch.out_since = std::min(missed, watch.began);
    watch.retry_failed |= sent >= ridden_through(watch) && now >= sent + kAcknowledgementDelay;
    watch.retry_failed |= now - overdue >= ridden_through(watch) && overdue >= sampling();
    watch.retry_due = !watch.retry_failed;
  }
}

// If a hurried watch's retry gets through, its acknowledgement waits for ARP in the node's kernel,
// and still comes before a verdict that keeps the wait.
Time Witness::ridden_through(const Watch& watch) const {
  if (watch.out_since == kNever) return kNever;
  return watch.out_since + (watch.hurried ? settings_.ride_through() : settings_.longest_silence());
}

void Witness::refused(Time now, Address peer) {
  for (auto& [node, watch] : watches_) {
    if (watch.address != peer) continue;
    watch.first_refused_at = std::min(watch.first_refused_at, now);
    watch.refused_at = now;
  }
}

// An answer there is no end of the outage: the node may be out of the job's reach for good. And a
// kernel that is refusing probes answers there too, though its daemon is gone.
void Witness::side_news(Time now, Address peer, SideNews news) {
  for (auto& [node, watch] : watches_) {
    if (watch.address != peer || watch.aside == Aside::kUnasked) continue;
    if (news == SideNews::kLost) watch.aside = Aside::kUnasked;
    if (news != SideNews::kAnswered || now < watch.refused_at + sampling()) continue;
    watch.aside = Aside::kAnswered;
    watch.answered_at = now;
  }
}

// Each flap puts ARP's retry off. The wait of a verdict allows for the flap that began the silence,
// so only a later one makes the silence count afresh.
void Witness::flapped(Time now, Address peer, Duration ago) {
  for (auto& [node, watch] : watches_) {
    if (watch.address != peer) continue;
    if (now - ago > watch.began + settings_.ride_through() / 2)
      watch = {watch.address, now, now, watch.named_at, {}, false, watch.alone};
    watch.flapped = true;
  }
}

// A node that has answered aside, and falls silent there again, is in a new outage. If that is a
// flap it also puts ARP's retry off, so the silence must count afresh.
void Witness::begin_again_after_rests(Time now) {
  for (auto& [node, watch] : watches_) {
    if (!is_hidden(watch) || now < watch.answered_at + kSamplesOfANewOutage * sampling() ||
        now < watch.refused_at + settings_.ride_through()) {
      continue;
    }
    ended_.push_back({{}, node, watch.began.time_since_epoch(), {}, true});
    watch = {watch.address, now, now, watch.named_at, {}, false, watch.alone};
  }
}

// Without a refusal at its beginning, a watch may have begun with a flap that is long over.
bool Witness::is_refused_throughout(const Watch& watch) const {
  return watch.first_refused_at < watch.began + sampling() && watch.refused_at >= beat_at_;
}

bool Witness::is_hidden(const Watch& watch) const {
  return watch.aside == Aside::kAnswered && watch.first_refused_at >= watch.began + sampling();
}

bool Witness::is_silent_aside(NodeId node) const {
  const auto watch = watches_.find(node);
  return watch != watches_.end() && watch->second.aside == Aside::kSilent && !watch->second.flapped;
}

// A firewall that has only just begun is not known yet. Behind it, the end of an outage shows only
// when TCP next tries a link that was open before. TCP's waits at most double, which sets the
// limit.
bool Witness::awaits_retry(Time now, const Watch& watch) const {
  const Duration longest =
      2 * (settings_.beat_interval() + settings_.longest_silence()) + kFirstRetry;
  return watch.alone && watch.retry_due && now < watch.began + longest;
}

// Nudges stand in for that retry. TCP sends only the first few, so they wait for a beat, which
// shows that this daemon is not cut off itself.
bool Witness::wants_nudge(Time now, const Watch& watch) const {
  return beat_at_ >= ridden_through(watch) && now < beat_at_ + 2 * sampling() &&
         awaits_retry(now, watch);
}

void Witness::failed_to_probe(Address peer) {
  std::erase_if(watches_, [&](const auto& item) { return item.second.address == peer; });
}

void Witness::check(Time now, NodeId node) {
  const std::optional<Address> address = address_of(node);
  if (address && !watches_.contains(node)) walls_.check(now, node, *address, false);
}

// The node is starved, not dead, and probes starve it further. So the slower its kernel answers,
// the longer it is left alone: it is probed for a tenth of the time at most.
void Witness::accepted(Time now, Address peer) {
  walls_.accepted(peer);
  for (const auto& [node, watch] : watches_) {
    if (watch.address != peer) continue;
    const Duration least = 3 * settings_.beat_interval();
    spared_until_[peer] = now + std::max(least, 10 * std::min(now - watch.began, least));
  }
  end(now, peer);
}

void Witness::end(Time now, Address peer) {
  std::erase_if(watches_, [&](const auto& item) {
    const auto& [node, watch] = item;
    if (watch.address != peer) return false;
    // The silence may have been this daemon's own, unless beats are coming.
    if (now >= watch.began + settings_.ride_through() / 10 &&
        now < beat_at_ + 2 * settings_.beat_interval() && membership_.audience().test(node)) {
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
    if (!watch.in_touch_at && watch.told && !watch.refuted) watch.in_touch_at = now;
  }
}

void Witness::beat(Time now, Term term, Duration started, const Bitmap& accused) {
  beat_at_ = now;
  sample_ = {term, started};
  for (auto& [node, watch] : watches_) {
    watch.probe_at = now;
    watch.accused = accused.test(node) && !has_outlasted(now, watch);
    watch.hurried |= watch.accused && now < watch.began + settings_.longest_silence();
  }
}

// A node that is not named has been heard by others, and a later coordinator would not know. But a
// new one takes some beats to miss anybody.
void Witness::review(Time now, Term term, const Bitmap& late,
                     const std::function<bool(NodeId)>& matters) {
  if (std::exchange(term_, term) != term) term_since_ = now;
  const bool informed = now >= term_since_ + patience_.for_reply() + settings_.beat_interval();
  walls_.beat(matters);
  for (auto& [node, watch] : watches_) {
    if (late.test(node)) watch.named_at = now;
    watch.refuted = informed && !late.test(node);
    if (watch.refuted) watch.in_touch_at.reset();
  }
  std::erase_if(watches_, [&](const auto& item) {
    return now > item.second.named_at + 2 * settings_.election_timeout || !matters(item.first);
  });
}

Time Witness::silent_from(NodeId node) const {
  const auto watch = watches_.find(node);
  return watch != watches_.end() ? tell_at(watch->second) + sampling() / 4 : kNever;
}

void Witness::flush(Time now, std::vector<Address>& probes, std::vector<Testimony>& testimony) {
  std::optional<Sample> taken;
  if (now >= beat_at_ + sampling()) taken = std::exchange(sample_, {});
  const auto self = membership_.self();
  if (!self) return forget();
  begin_again_after_rests(now);
  walls_.flush(now, *self, probes, pings_, testimony);
  for (Testimony& ended : ended_) ended.witness = *self;
  move_onto(testimony, ended_);
  ended_.clear();
  for (auto& [node, watch] : watches_) {
    Testimony word{*self, node, watch.began.time_since_epoch()};
    if (taken && watch.told && watch.began <= beat_at_) {
      word.sample = taken;
      word.sample->watched = std::max(beat_at_ - watch.in_touch_at.value_or(beat_at_), Duration());
      word.sample->direct = watch.aside == Aside::kSilent || is_refused_throughout(watch);
      word.sample->close = watch.accused;
    }
    word.hidden = is_hidden(watch) || watch.flapped;
    word.flapped = watch.flapped;
    const bool due = now >= watch.probe_at;
    // Between a probe and the link's report there is no news of the retry.
    word.awaits_retry = due || watch.retry_failed ? awaits_retry(now, watch) : watch.told_of_retry;
    const bool first = due && !watch.told && now >= tell_at(watch);
    if (first && proofs_.is_proved(now, watch.address)) watch.aside = Aside::kSilent;
    const bool has_news =
        word.awaits_retry != watch.told_of_retry || word.hidden != watch.told_hidden;
    if (word.sample || first || (watch.told && has_news)) {
      watch.told = true;
      watch.told_hidden = word.hidden;
      watch.told_of_retry = word.awaits_retry;
      testimony.push_back(word);
    }
    if (!due) continue;
    send_probe(now, watch, probes);
    ask_past_firewalls(now, watch);
  }
}

// TCP sends only the first few nudges, so they are kept for the sample that can complete a verdict.
void Witness::ask_past_firewalls(Time now, Watch& watch) {
  if (!watch.told || has_outlasted(now, watch) || settings_.with_arp({}) == Duration()) return;
  const bool decisive = watch.accused && sample_;
  if (decisive && watch.aside == Aside::kSilent) side_nudges_.push_back(watch.address);
  if (!decisive && now < watch.summon_at) return;
  summonses_.push_back(watch.address);
  watch.summon_at = now + settings_.beat_interval();
}

void Witness::send_probe(Time now, Watch& watch, std::vector<Address>& probes) {
  probes.push_back(watch.address);
  // From then on the probes are too few to show every rest between two outages.
  if (has_outlasted(now, watch)) watch.aside = Aside::kUnasked;
  if (watch.aside != Aside::kUnasked) side_probes_.push_back(watch.address);
  const bool nudging = wants_nudge(now, watch);
  if (nudging) nudges_.push_back(watch.address);
  watch.retry_due = false;
  const bool close = nudging || is_at_an_end(now, watch);
  if (watch.told && (close || now >= watch.ping_at)) {
    pings_.push_back(watch.address);
    watch.ping_at = now + 2 * sampling();
  }
  // A usual gap is shorter than a sample, which therefore makes up for it.
  watch.probe_at = now + (close                       ? sampling() / kProbesInASample
                          : has_outlasted(now, watch) ? 2 * settings_.beat_interval()
                                                      : sampling() * 3 / 4);
  if (!watch.told) watch.probe_at = std::min(watch.probe_at, tell_at(watch));
}

// Lost probes at either end of a ride-through would lengthen an outage.
bool Witness::is_at_an_end(Time now, const Watch& watch) const {
  const Duration age = now - watch.began;
  if (age < sampling()) return watch.alone;
  return sample_ && (watch.accused || age >= settings_.longest_silence()) &&
         !has_outlasted(now, watch);
}

// From then on, no verdict on this outage can be false.
bool Witness::has_outlasted(Time now, const Watch& watch) const {
  const Time since = watch.in_touch_at.value_or(watch.began + settings_.ride_through());
  return now >= since + settings_.longest_silence() + 2 * settings_.beat_interval();
}

Time Witness::deadline() const {
  Time earliest = sample_ && !watches_.empty() ? beat_at_ + sampling() : kNever;
  for (const auto& [node, watch] : watches_) {
    const bool has_news = watch.told_of_retry && watch.retry_failed;
    earliest = std::min(earliest, has_news ? watch.began : watch.probe_at);
  }
  return std::min(earliest, membership_.self() ? walls_.deadline() : kNever);
}

}  // namespace pset
