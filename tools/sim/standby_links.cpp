#include "sim/standby_links.hpp"

#include "sim/cluster.hpp"

namespace pset::sim {
namespace {

constexpr Duration kIdleTime = 10s;
constexpr uint32_t kCongestionWindow = 10;  // further packets wait for TCP's retry

}  // namespace

void StandbyLinks::tend(Machine peer, bool can_open) {
  const Time now = cluster_.timeline().now();
  const Incarnation incarnation = cluster_.daemon(peer).incarnation();
  Standby& link = links_[peer];
  const bool known = link.peer == incarnation && now < link.tended_at + kIdleTime;
  link = {incarnation, now};
  if (!known && !can_open) links_.erase(peer);
}

void StandbyLinks::nudge(Machine peer) {
  Timeline& timeline = cluster_.timeline();
  const auto found = links_.find(peer);
  if (found == links_.end()) return;
  Standby& link = found->second;
  if (timeline.now() >= link.tended_at + kIdleTime) return;
  link.answer_due = std::min(link.answer_due, timeline.now() + 4 * cluster_.shape().latency);
  if (++link.in_flight > kCongestionWindow) return;
  const std::optional<Duration> there = cluster_.network().delay(self_, peer);
  const std::optional<Duration> back = cluster_.network().delay(peer, self_);
  const bool answered = there && back && link.peer == cluster_.daemon(peer).incarnation();
  timeline.trace(cluster_.daemon(self_).name(), "nudges n{}{}", peer, answered ? "" : " (lost)");
  if (!answered) return;
  timeline.after(*there + *back, [this, peer] {
    const auto known = links_.find(peer);
    if (known == links_.end()) return;
    Standby& open = known->second;
    open = {open.peer, open.tended_at, cluster_.timeline().now()};
  });
}

Time StandbyLinks::acknowledged_at(Machine peer) const {
  const auto found = links_.find(peer);
  return found == links_.end() ? Time() : found->second.acknowledged_at;
}

Duration StandbyLinks::silence(Machine peer) const {
  const Time now = cluster_.timeline().now();
  const auto found = links_.find(peer);
  return found == links_.end() ? Duration() : now - std::min(found->second.answer_due, now);
}

}  // namespace pset::sim
