#include "detector/witness.hpp"

#include <algorithm>

#include "base/address.hpp"
#include "base/stride.hpp"

namespace pset {
namespace {

// An answer may take a few rounds, and the control may have changed meanwhile.
constexpr size_t kRememberedControls = 8;

}  // namespace

void Witness::doubt(Time now, NodeId node) {
  const Membership& membership = membership_;
  if (node == membership.self() || !membership.audience().test(node)) return;
  if (is_unknown(membership.latest().host(node).address)) return;
  if (cases_.try_emplace(node, Case{membership.latest().host(node).address}).second) {
    probe_at_ = now;
  }
}

void Witness::heard(Address peer) {
  std::erase_if(cases_, [&](const auto& item) {
    const auto& [node, open] = item;
    if (open.address != peer) return false;
    if (open.silent >= patience_.settings().ride_through() / 16) {
      notes_.push_back(fmt::format("{} answered no probe for {} ms",
                                   membership_.latest().host(node).name,
                                   open.silent.count() / 1000));
    }
    if (open.told > Duration()) ended_.push_back({{}, node, open.silent, true});
    return true;
  });
}

void Witness::accepted(Address peer) {
  heard(peer);
  const auto control = std::ranges::find(controls_, peer);
  if (control == controls_.end()) return;
  std::iter_swap(control, std::prev(controls_.end()));
  control_answered_ = true;
  count_round();
}

// The count begins with the first round that the control answers: the doubt may have come from this
// daemon's own outage. Later rounds without its answer count only if they are few, as lost packets.
void Witness::count_round() {
  for (auto& [node, open] : cases_) {
    if (!open.probed) continue;
    const Duration longest = std::max(patience_.settings().beat_interval(), spacing());
    const Duration gap = round_at_ - open.counted_to.value_or(round_at_);
    // After a long gap, this may be another outage.
    open.silent = gap > 3 * longest ? Duration() : open.silent + std::min(gap, longest);
    open.told = std::min(open.told, open.silent);
    open.counted_to = round_at_;
  }
}

void Witness::review(const Bitmap& late, const std::function<bool(NodeId)>& matters) {
  late_ = late;
  for (auto& [node, open] : cases_) {
    open.cleared =
        late.test(node) ? Duration() : open.cleared + patience_.settings().beat_interval();
  }
  std::erase_if(cases_, [&](const auto& item) {
    return item.second.cleared > 2 * patience_.for_election() || !matters(item.first);
  });
}

void Witness::flush(Time now, std::vector<Address>& probes, std::vector<Testimony>& testimony) {
  if (cases_.empty() && ended_.empty()) return;
  const auto self = membership_.self();
  if (!self) return forget();
  for (Testimony& ended : std::exchange(ended_, {})) {
    ended.witness = *self;
    testimony.push_back(ended);
  }
  for (auto& [node, open] : cases_) {
    if (!is_news(open)) continue;
    open.told = open.silent;
    testimony.push_back({*self, node, open.silent});
  }
  if (cases_.empty() || now < probe_at_) return;
  if (!std::exchange(control_answered_, false)) choose_control(*self);
  probe(now, probes);
}

std::vector<Address> Witness::take_pings(Time now, std::optional<NodeId> coordinator) {
  std::vector<Address> pings;
  if (now < ping_at_) return pings;
  for (const auto& [node, open] : cases_) {
    if (open.silent > Duration() && node != coordinator) pings.push_back(open.address);
  }
  if (!pings.empty()) ping_at_ = now + patience_.settings().ride_through() / 10;
  return pings;
}

// A quarter of the ride-through is enough to back another's count. From then on it is repeated.
bool Witness::is_news(const Case& open) const {
  const Settings& settings = patience_.settings();
  const auto passes = [&](Duration mark) { return open.told < mark && open.silent >= mark; };
  return passes(settings.ride_through() / 4) || passes(patience_.for_kernel()) ||
         (open.told > Duration() && passes(open.told + settings.beat_interval() / 2));
}

void Witness::probe(Time now, std::vector<Address>& probes) {
  for (auto& [node, open] : cases_) {
    probes.push_back(open.address);
    open.probed = true;
  }
  if (!controls_.empty()) probes.push_back(controls_.back());
  round_at_ = now;
  probe_at_ = now + spacing();
}

// Close together at both ends of the count, where lost probes would lengthen an outage, and far
// apart once a verdict is due.
Duration Witness::spacing() const {
  const Duration usual = patience_.settings().ride_through() / 25;
  Duration spacing = std::max(usual, patience_.settings().beat_interval() / 2);
  for (const auto& [node, open] : cases_) {
    const Duration left = patience_.for_kernel() - open.silent;
    if (left > Duration())
      spacing = std::min(spacing, left > 3 * usual && open.silent >= 2 * usual ? usual : usual / 4);
  }
  return spacing;
}

// Another rack's if there is one: a rack that is cut off still hears itself.
void Witness::choose_control(NodeId self) {
  const Roster& roster = membership_.latest();
  const uint64_t stride = scattering_stride(roster.seats());
  std::optional<NodeId> choice;
  for (uint32_t tried = 0, neighbours = 0; tried < roster.seats() && neighbours < 24; ++tried) {
    const NodeId node((self.value + stride * ++control_turn_) % roster.seats());
    if (node == self || !roster.voters().test(node) || late_.test(node) || cases_.contains(node)) {
      continue;
    }
    const std::string& rack = roster.host(node).rack;
    const bool far = rack.empty() || rack != roster.host(self).rack;
    if (far || !choice) choice = node;
    if (far) break;
    ++neighbours;
  }
  if (!choice) return;
  std::erase(controls_, roster.host(*choice).address);
  if (controls_.size() == kRememberedControls) controls_.erase(controls_.begin());
  controls_.push_back(roster.host(*choice).address);
}

}  // namespace pset
