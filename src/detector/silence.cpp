#include "detector/silence.hpp"

#include <algorithm>

namespace pset {
namespace {

constexpr int kGoneInTimeouts = 3;
constexpr int kStretchInACrowd = 3;

}  // namespace

Silence::Silence(const Settings& settings, const Patience& patience, Time now)
    : settings_(settings),
      patience_(patience),
      beat_at_(now),
      elected_at_(now),
      backed_at_(now),
      reached_at_(now),
      counted_to_(now) {}

Silence::Watch& Silence::watch(NodeId node) {
  if (node.value >= watches_.size()) watches_.resize(node.value + 1);
  return watches_[node.value];
}

// The node may have come back during the election. So the election counts only while that leaves
// room for a brief outage after it, and the node always has a beat or two to show itself. Counts
// as old as a ride-through may have missed a whole rest between two long stalls, and are dropped.
void Silence::inherit(const std::vector<Lapse>& lapses, const Bitmap& late, Duration age) {
  if (age >= settings_.ride_through()) return;
  const Duration limit = patience_.for_daemon();
  const Duration roomy = limit - settings_.longest_silence() - patience_.for_election();
  for (const Lapse& lapse : lapses) {
    Watch& known = watch(lapse.node);
    known.unwell = std::min(std::max(lapse.length, std::min(lapse.length + age, roomy)),
                            limit - 2 * patience_.for_reply());
    if (late.test(lapse.node)) known.silent = known.unwell;
  }
}

std::vector<Lapse> Silence::lapses(const std::function<bool(NodeId)>& matters) const {
  std::vector<Lapse> lapses;
  for (NodeId node; node.value < watches_.size(); node = node.next()) {
    const Duration length = watches_[node.value].unwell;
    if (length > patience_.for_reply() && matters(node)) lapses.push_back({node, length});
  }
  return lapses;
}

void Silence::start_afresh() {
  for (Watch& watch : watches_) watch.unwell = watch.uncounted = {};
  broken_ = {};
}

void Silence::excuse(NodeId node, Duration outage) {
  if (node.value >= watches_.size()) return;
  Duration& excused = watches_[node.value].excused;
  excused = std::max(excused, std::min(outage, settings_.longest_silence()));
}

void Silence::forgive(NodeId node) {
  Watch& known = watch(node);
  const Duration more = std::min(known.unwell, 2 * patience_.for_daemon() - known.forgiven);
  known.unwell -= more;
  known.forgiven += more;
}

void Silence::heard(const Tally& tally) {
  const Bitmap well = tally.alive - tally.ailing;
  heard_.merge(tally.alive);
  heard_well_.merge(well);
  heard_standing_.merge(tally.standing);
  standing_.merge(tally.standing);
  // A verdict must not outlast its cause, even until the next beat: new processes may have come.
  if (!broken_.empty()) broken_ = broken_ - well - (tally.alive & away_);
  if (!missing_.empty()) missing_ = missing_ - tally.standing;
}

void Silence::beat(Time now, const Bitmap& roster, bool has_quorum) {
  const Duration gap = std::min(now - std::exchange(beat_at_, now), 2 * settings_.beat_interval());
  const bool backed = std::exchange(counted_to_, backed_at_) != backed_at_;
  late_ = away_ = broken_ = missing_ = gone_ = {};
  roster.for_each([&](NodeId node) {
    if (!has_quorum) watch(node).asked_at = now;
    update(now, node, has_quorum ? gap : Duration(), backed);
  });
  standing_ = standing_ - late_;
  heard_ = heard_well_ = heard_standing_ = {};
}

// A beat that found no quorum, or only late, may have failed to reach the node for the same reason.
void Silence::backed(Time now, Time started) {
  const Time reached = std::max(started, now - settings_.doubt_delay());
  first_backed_at_ = std::min(first_backed_at_, reached);
  if (started <= backed_at_) return;
  // This daemon's own outage may have hidden a node's whole rest between two outages.
  if (started >= backed_at_ + settings_.ride_through()) start_afresh();
  for (Watch& watch : watches_) {
    if (watch.asked_at > reached_at_) watch.asked_at = std::max(watch.asked_at, reached);
  }
  reached_at_ = reached;
  backed_at_ = started;
}

// A beat may go out before the last one can have been answered. That time counts with the next.
void Silence::count_unwell(Watch& watch, Duration step, bool backed) const {
  const Duration longest = 2 * settings_.beat_interval();
  const Duration so_far = std::exchange(watch.uncounted, {}) + step;
  if (step == Duration()) return;
  if (backed) {
    watch.unwell += so_far;
  } else if (step < longest) {
    watch.uncounted = std::min(so_far, longest);
  }
}

void Silence::update(Time now, NodeId node, Duration step, bool backed) {
  Watch& watch = this->watch(node);
  const auto count = [&](Duration& length, const Bitmap& heard) {
    length = heard.test(node) ? Duration() : length + step;
  };
  count_unwell(watch, step, backed);
  if (heard_well_.test(node)) watch.unwell = watch.uncounted = watch.excused = watch.forgiven = {};
  // One that was away has had no chance to catch up, or to be admitted.
  if (heard_.test(node) && watch.silent >= settings_.ride_through()) {
    watch.unwell = watch.uncounted = {};
    const Duration more_expected = std::min(2 * watch.silent, patience_.for_daemon());
    crowded_until_ = std::max(crowded_until_, now + more_expected);
  }
  const int stretch = now < crowded_until_ ? kStretchInACrowd : 1;
  count(watch.silent, heard_);
  count(watch.out_of_standing, heard_standing_);
  if (heard_.test(node)) watch.asked_at = now;

  if (watch.silent >= settings_.ride_through()) away_.set(node);
  if (watch.unwell - watch.excused >= stretch * patience_.for_daemon()) broken_.set(node);
  if (watch.silent + settings_.beat_interval() / 2 > patience_.for_path() || broken_.test(node)) {
    late_.set(node);
  }
  if (watch.out_of_standing >= patience_.for_election()) standing_.clear(node);
  if (watch.out_of_standing >= settings_.touch_span()) missing_.set(node);
  const Duration gone_after =
      std::max(stretch * kGoneInTimeouts * settings_.node_timeout, settings_.touch_span());
  if (watch.out_of_standing >= gone_after) gone_.set(node);
}

Time Silence::unanswered_since(NodeId node) const {
  if (heard_.test(node)) return kNever;
  return node.value < watches_.size() ? watches_[node.value].asked_at : Time();
}

}  // namespace pset
