#include "detector/silence.hpp"

#include <algorithm>

namespace pset {
namespace {

constexpr int kStretchLastsInTimeouts = 5;
constexpr int kLongestStretchInTimeouts = 3;
constexpr int kStandingInTimeouts = 5;
constexpr int kGoneInTimeouts = 3;

}  // namespace

Silence::Silence(const Settings& settings, Time now, Duration head_start)
    : settings_(settings),
      head_start_(head_start),
      ticked_at_(now),
      timeout_(settings.node_timeout) {}

void Silence::inherit(Time now, const Stretch& last) {
  stretch(now, last.timeout / 2);
  stretched_until_ = now + last.lasts;
}

std::optional<Stretch> Silence::bequest(Time now) const {
  if (now >= stretched_until_) return std::nullopt;
  return Stretch{timeout_, stretched_until_ - now};
}

void Silence::heard(const Tally& tally) {
  heard_.merge(tally.alive);
  heard_standing_.merge(tally.standing);
  // A verdict must not outlast its cause, even until the next tick: new processes may have come.
  if (!judged_.empty()) judged_ = judged_ - (tally.alive - unvouched_) - tally.standing;
  standing_.merge(tally.standing);
}

// A delay that a live daemon has really had must stay well inside the timeout.
void Silence::stretch(Time now, Duration delay) {
  if (2 * delay <= settings_.node_timeout) return;
  timeout_ = std::clamp(2 * delay, timeout_, kLongestStretchInTimeouts * settings_.node_timeout);
  stretched_until_ = now + kStretchLastsInTimeouts * settings_.node_timeout;
}

void Silence::tick(Time now, const Bitmap& roster, bool has_quorum, Duration beat_time,
                   int slowness) {
  if (now < deadline()) return;
  const Duration elapsed = now - std::exchange(ticked_at_, now);
  if (now >= stretched_until_) timeout_ = settings_.node_timeout;
  stretch(now, 2 * beat_time);

  // After a loss of the majority or a long stall of its own, the coordinator knows less of who is
  // silent: each such moment cancels one of silence. A short stall only does not count, or a
  // stutter would hide the dead.
  const bool stalled = elapsed > 2 * settings_.beat_interval();
  const bool blind = stalled || !has_quorum;
  const bool forgetting = stalled ? elapsed > settings_.election_timeout : !has_quorum;
  late_ = judged_ = unvouched_ = gone_ = {};
  roster.for_each([&](NodeId node) {
    if (node.value >= watches_.size()) watches_.resize(node.value + 1, Watch{head_start_});
    Watch& watch = watches_[node.value];
    if (forgetting) {
      watch.silent =
          std::max(watch.silent - elapsed, std::min(watch.silent, settings_.election_timeout / 2));
    }
    update(now, node, blind ? Duration() : std::min(elapsed, 2 * interval()) / slowness);
  });
  shifted_ += (late_ == judged_ ? interval() / 8 : interval()) / slowness;
  head_start_ = {};
  standing_ = standing_ - late_;
  heard_ = heard_standing_ = {};
}

void Silence::update(Time now, NodeId node, Duration elapsed) {
  Watch& watch = watches_[node.value];
  if (!heard_.test(node)) {
    watch.silent += elapsed;
  } else {
    if (watch.answered && watch.silent < settings_.node_timeout) stretch(now, watch.silent);
    watch.silent = {};
    watch.answered = true;
  }
  const bool vouched = heard_standing_.test(node);
  watch.out_of_standing = vouched ? Duration() : watch.out_of_standing + elapsed;
  // One that was away has had no chance to be admitted.
  if (watch.silent >= timeout_) watch.out_of_standing = {};
  if (watch.out_of_standing >= settings_.election_timeout) standing_.clear(node);

  if (watch.out_of_standing >= kStandingInTimeouts * timeout_) unvouched_.set(node);
  if (watch.silent >= timeout_ || unvouched_.test(node)) judged_.set(node);
  if (watch.silent >= kGoneInTimeouts * settings_.node_timeout) gone_.set(node);
  if (watch.silent >= settings_.election_timeout / 2 || judged_.test(node)) late_.set(node);
}

}  // namespace pset
