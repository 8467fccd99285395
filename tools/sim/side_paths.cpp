#include "sim/side_paths.hpp"

#include "sim/cluster.hpp"

namespace pset::sim {
namespace {

constexpr Duration kProbePatience = 300ms;
constexpr int kNoticesInABurst = 2;
constexpr Duration kBetweenBursts = 300ms;

}  // namespace

bool SidePaths::has_link_local() const {
  const uint32_t every = cluster_.shape().no_link_local_every;
  return every == 0 || self_ % every != every - 1;
}

bool SidePaths::shares_link(Machine peer) const {
  const uint32_t per_link = cluster_.shape().nodes_per_link;
  return per_link != 0 && self_ / per_link == peer / per_link;
}

Timeline::Action SidePaths::telling(Machine peer, SideNews news) {
  Daemon& daemon = cluster_.daemon(self_);
  return [&daemon, peer, news, asker = daemon.incarnation()] {
    if (daemon.incarnation() != asker) return;
    daemon.post(
        [&daemon, peer, news] { daemon.node().side_news(daemon.now(), address_of(peer), news); });
  };
}

void SidePaths::travel(Machine from, Machine to, Timeline::Action arrive) {
  if (cluster_.daemon(from).side_paths().is_barred_ || cluster_.daemon(to).side_paths().is_barred_)
    return;
  if (const auto delay = cluster_.network().delay(from, to, Path::kAside))
    cluster_.timeline().after(*delay, std::move(arrive));
}

bool SidePaths::is_resolved(Machine peer) const {
  const auto entry = resolved_at_.find(peer);
  return entry != resolved_at_.end() && cluster_.timeline().now() >= entry->second;
}

Duration SidePaths::resolve(Machine peer) {
  Network& network = cluster_.network();
  const Time now = cluster_.timeline().now();
  if (!resolved_at_.contains(peer)) {
    const auto there = network.delay(self_, peer, Path::kAside);
    const auto back = network.delay(peer, self_, Path::kAside);
    resolved_at_[peer] = now + (there && back ? *there + *back : kArpRetry);
  }
  return std::max(resolved_at_[peer] - now, Duration());
}

// A check is played as one round trip to the peer's daemon, which must find its port honest.
void SidePaths::check(Machine peer) {
  Daemon& other = cluster_.daemon(peer);
  if (cluster_.shape().has_arp) {
    if (!shares_link(peer)) return;
    if (!has_link_local()) return telling(peer, SideNews::kNoAddress)();
    if (!other.side_paths().has_link_local() || !other.answers_knocks()) return;
    if (is_barred_ || other.side_paths().is_barred_) return;
  }
  const auto there = cluster_.network().delay(self_, peer);
  const auto back = cluster_.network().delay(peer, self_);
  if (!there || !back || !other.awake()) return;
  resolved_at_[peer] = other.side_paths().resolved_at_[self_] = cluster_.timeline().now();
  if (cluster_.shape().has_arp) held_.insert(peer);
  cluster_.timeline().after(*there + *back, telling(peer, SideNews::kProved));
  cluster_.timeline().after(*there, other.side_paths().telling(self_, SideNews::kVouched));
}

// Where there is no path a probe just vanishes, so that only the lack of a proof can tell.
void SidePaths::probe(Machine peer) {
  if (!cluster_.shape().has_arp || !shares_link(peer)) return;
  if (!has_link_local() || !cluster_.daemon(peer).side_paths().has_link_local()) return;
  const bool leaves = is_resolved(peer);
  cluster_.timeline().trace(cluster_.daemon(self_).name(), "{} n{} aside",
                            leaves ? "probes" : "can't probe", peer);
  if (!leaves) {
    held_.erase(peer);
    return telling(peer, SideNews::kLost)();
  }
  call(peer);
  knock(peer);
}

void SidePaths::nudge(Machine peer) {
  if (held_.contains(peer)) knock(peer, true);
}

void SidePaths::flap(Duration length) {
  forget_neighbours();
  returns_at_ = cluster_.timeline().now() + length;
}

void SidePaths::summon(Machine peer) {
  if (!cluster_.shape().has_arp || !cluster_.shape().has_broadcasts || !shares_link(peer)) return;
  Daemon& other = cluster_.daemon(peer);
  if (cluster_.timeline().now() >= other.side_paths().returns_at_ + kArpRetry) return;
  if (const auto delay = cluster_.network().delay(self_, peer)) {
    cluster_.timeline().after(
        *delay, [&other] { other.post([&other] { other.side_paths().answer_summons(); }); });
  }
}

void SidePaths::answer_summons() {
  const Time now = cluster_.timeline().now();
  if (now < returns_at_ || now >= returns_at_ + kArpRetry) return;
  if (now >= burst_began_ + kBetweenBursts || burst_began_ < returns_at_) {
    burst_began_ = now;
    notices_ = 0;
  }
  if (++notices_ > kNoticesInABurst) return;
  for (Daemon& other : cluster_.daemons()) {
    if (other.machine() == self_ || !shares_link(other.machine())) continue;
    const auto delay = cluster_.network().delay(self_, other.machine(), Path::kAside);
    if (!delay) continue;
    cluster_.timeline().after(*delay, [&other, from = address_of(self_), ago = now - returns_at_] {
      other.post([&other, from, ago] { other.node().flapped(other.now(), from, ago); });
    });
  }
}

void SidePaths::call(Machine peer) {
  travel(self_, peer, [this, peer, tell = telling(peer, SideNews::kAnswered)] {
    cluster_.daemon(peer).post([this, peer, tell] { travel(peer, self_, tell); });
  });
}

void SidePaths::knock(Machine peer, bool held) {
  travel(self_, peer, [this, peer, held, tell = telling(peer, SideNews::kAnswered)] {
    Daemon& other = cluster_.daemon(peer);
    if (!(held ? other.running() : other.answers_knocks())) return;
    const Duration wait = other.side_paths().resolve(self_);
    if (wait < kProbePatience)
      cluster_.timeline().after(wait, [this, peer, tell] { travel(peer, self_, tell); });
  });
}

}  // namespace pset::sim
