#include "launch/speed/speed_judge.hpp"

#include <algorithm>
#include <cmath>
#include <vector>

namespace pset::launch {
namespace {

// A node is named if it is beyond a margin in three quarters of the ticks, and cleared once it is
// within half of each in half of them. See journal/slow-nodes.md.
constexpr double kLossMargin = 0.10;
constexpr double kProbeMargin = 0.15;
constexpr double kMostTicks = 0.75;
constexpr double kHalfOfTicks = 0.5;

// The panel reports medians. When all nodes slow down at once, those move four ticks before any
// node could be named, so a rise must not wait that long.
constexpr uint64_t kTicksBeforeRise = 2;
constexpr uint64_t kTicksBetweenNotes = 12;

// The greatest value that `share` of them reach.
template <class T>
T reached_by(std::vector<T> values, double share) {
  std::ranges::sort(values, std::greater());
  const auto count = static_cast<size_t>(std::ceil(share * static_cast<double>(values.size())));
  return values[count - 1];
}

uint32_t scaled(double share, double whole) {
  return static_cast<uint32_t>(std::lround(std::clamp(share, 0., 1000.) * whole));
}

double ratio(uint32_t one, uint32_t other) { return static_cast<double>(one) / other; }

// How much longer our probe takes than those of our kind. If the panel has too few of those, each
// node's probe is first divided by its own best. That misses a node that was slow from the start.
double excess_of(const SpeedReading& own, const std::vector<SpeedReading>& others) {
  std::vector<double> of_kind;
  std::vector<double> changes;
  for (const SpeedReading& other : others) {
    if (other.probe_ns == 0 || other.best_probe_ns == 0) continue;
    if (other.kind == own.kind) of_kind.push_back(other.probe_ns);
    changes.push_back(ratio(other.probe_ns, other.best_probe_ns));
  }
  if (of_kind.size() >= 2) return own.probe_ns / reached_by(of_kind, kHalfOfTicks) - 1;
  if (changes.empty() || own.best_probe_ns == 0) return 0;
  return ratio(own.probe_ns, own.best_probe_ns) / reached_by(changes, kHalfOfTicks) - 1;
}

// By a third of a margin.
bool is_worse(const SpeedReading& one, const SpeedReading& other) {
  return one.lost_permille > other.lost_permille + 1000 * kLossMargin / 3 ||
         one.probe_ns > other.probe_ns * (1 + kProbeMargin / 3);
}

}  // namespace

std::optional<SpeedNote> SpeedJudge::step(const SpeedSample& sample, const NodeSpeeds& logged) {
  ++tick_;
  const auto own = logged.panel.find(self_);
  if (own != logged.panel.end() && std::exchange(logged_reading_, own->second) != own->second)
    read_at_ = tick_;
  if (std::exchange(is_named_, logged.slow.contains(self_)) != logged.slow.contains(self_))
    judged_at_ = tick_;

  window_.push_back(sample);
  if (window_.size() > kWindow) window_.pop_front();
  if (window_.size() < kWindow) return std::nullopt;
  if (const uint32_t probe = probe_in(kHalfOfTicks); probe != 0 && probe_in(1) != 0)
    best_probe_ns_ = best_probe_ns_ == 0 ? probe : std::min(best_probe_ns_, probe);

  if (const SpeedReading reading = usual(); owes_reading(reading) && logged.check(self_, {reading}))
    return SpeedNote{reading};
  const std::optional<Slowness> slowness = has_turn(logged) ? verdict(logged) : std::nullopt;
  if (slowness && logged.check(self_, {*slowness})) return SpeedNote{*slowness};
  return std::nullopt;
}

// The panel is spread evenly, so that one hot rack holds few of its nodes.
bool SpeedJudge::is_on_panel() const {
  return uint64_t{position_} * panel_size() % nodes_ < panel_size();
}

double SpeedJudge::lost_in(double share, uint32_t least_stops) const {
  const bool is_stopped = std::ranges::count_if(window_, &SpeedSample::is_stopped) >= least_stops;
  std::vector<double> losses;
  losses.reserve(window_.size());
  for (const SpeedSample& tick : window_)
    losses.push_back(tick.to_others + tick.to_hypervisor + (is_stopped ? tick.absent : 0));
  return std::min(reached_by(losses, share), 1.);
}

uint32_t SpeedJudge::probe_in(double share) const {
  std::vector<uint32_t> probes(window_.size());
  std::ranges::transform(window_, probes.begin(), &SpeedSample::probe_ns);
  return reached_by(probes, share);
}

SpeedReading SpeedJudge::usual() const {
  return {.kind = window_.back().kind,
          .lost_permille = scaled(lost_in(kHalfOfTicks, 1), 1000),
          .probe_ns = probe_in(kHalfOfTicks),
          .best_probe_ns = best_probe_ns_};
}

Slowness SpeedJudge::explain_loss() const {
  const double lost = lost_in(kHalfOfTicks, 1);
  double to_others = 0;
  double to_hypervisor = 0;
  for (const SpeedSample& tick : window_) {
    to_others += tick.to_others;
    to_hypervisor += tick.to_hypervisor;
  }
  using enum Slowness::Cause;
  const Slowness::Cause cause = to_others >= to_hypervisor ? kOtherProcesses : kHypervisor;
  return {2 * lost_in(kHalfOfTicks, kWindow + 1) < lost ? kStops : cause, scaled(lost, 100)};
}

bool SpeedJudge::owes_reading(const SpeedReading& reading) const {
  if (!is_on_panel()) return false;
  if (!logged_reading_) return true;
  const uint64_t age = tick_ - read_at_;
  const bool has_first_best = reading.best_probe_ns != 0 && logged_reading_->best_probe_ns == 0;
  return (age >= kTicksBeforeRise && (is_worse(reading, *logged_reading_) || has_first_best)) ||
         (age >= kTicksBetweenNotes && is_worse(*logged_reading_, reading));
}

std::optional<Slowness> SpeedJudge::verdict(const NodeSpeeds& logged) const {
  std::vector<SpeedReading> others;
  std::vector<double> their_losses;
  for (const auto& [node, reading] : logged.panel) {
    if (node == self_) continue;
    others.push_back(reading);
    their_losses.push_back(reading.lost_permille / 1000.);
  }
  if (2 * others.size() <= panel_size() - (is_on_panel() ? 1 : 0)) return std::nullopt;

  const double share = is_named_ ? kHalfOfTicks : kMostTicks;
  const double scale = is_named_ ? 0.5 : 1;
  // A single stop that was seen may be a debugger's, of a rank that mostly sleeps.
  const double lost = lost_in(share, is_named_ ? 1 : 2);
  if (lost - reached_by(their_losses, kHalfOfTicks) >= scale * kLossMargin) return explain_loss();
  SpeedReading own = usual();
  const double usual_excess = excess_of(own, others);
  own.probe_ns = probe_in(share);
  if (excess_of(own, others) < scale * kProbeMargin) return Slowness{};
  return Slowness{Slowness::Cause::kSlowCores, scaled(usual_excess, 100)};
}

// Hundreds of nodes may be slow. They take turns at the last places, or each that fell free would
// bring a refused request from all of them.
bool SpeedJudge::has_turn(const NodeSpeeds& logged) const {
  if (judged_at_ != 0 && tick_ - judged_at_ < kTicksBetweenNotes) return false;
  if (is_named_ || 2 * logged.slow.size() < NodeSpeeds::kMaxNamed) return true;
  return (tick_ + position_) % (nodes_ / NodeSpeeds::kMaxNamed + 1) == 0;
}

}  // namespace pset::launch
