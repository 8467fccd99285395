#include "detector/walls.hpp"

#include <algorithm>

namespace pset {
namespace {

// At 20% loss each way, so many in a row fail once in 460 times. That only delays a verdict.
constexpr int kMissesOfAWall = 6;

}  // namespace

bool Walls::is_walled(const Check& check) { return check.misses == kMissesOfAWall; }

void Walls::check(Time now, NodeId node, Address address, bool urgent) {
  Check& check = checks_.try_emplace(address, Check{node, now, now}).first->second;
  if (urgent && !std::exchange(check.urgent, true)) check.due = now;
}

void Walls::heard(Time at, Address peer) {
  const auto found = checks_.find(peer);
  if (found != checks_.end()) found->second.heard_at = std::max(found->second.heard_at, at);
}

void Walls::accepted(Address peer) {
  const auto found = checks_.find(peer);
  if (found == checks_.end()) return;
  if (is_walled(found->second)) {
    words_.push_back({.node = found->second.node, .ended = true, .walled = true});
  }
  checks_.erase(found);
}

void Walls::beat(const std::function<bool(NodeId)>& matters) {
  std::erase_if(checks_, [&](const auto& item) { return !matters(item.second.node); });
  for (const auto& [address, check] : checks_) {
    if (is_walled(check)) words_.push_back({.node = check.node, .walled = true});
  }
}

void Walls::flush(Time now, NodeId self, std::vector<Address>& probes, std::vector<Address>& pings,
                  std::vector<Testimony>& testimony) {
  const Duration beat = patience_.settings().beat_interval();
  const Duration ride_through = patience_.settings().ride_through();
  std::erase_if(checks_, [&](const auto& item) {
    const Check& check = item.second;
    return now >= check.heard_at + (is_walled(check) ? patience_.for_daemon() : 3 * beat);
  });
  for (auto& [address, check] : checks_) {
    if (now < check.due) continue;
    if (check.heard_at > check.probed_at) {
      check.urgent = true;
      if (!is_walled(check) && ++check.misses == kMissesOfAWall) {
        words_.push_back({.node = check.node, .walled = true});
      }
    }
    probes.push_back(address);
    if (check.urgent) pings.push_back(address);
    check.probed_at = now;
    const bool quick = check.urgent && !is_walled(check);
    check.due = now + (quick ? std::min(ride_through, 5 * beat) / 25 : 3 * beat / 2);
  }
  for (Testimony& word : std::exchange(words_, {})) {
    word.witness = self;
    testimony.push_back(word);
  }
}

Time Walls::deadline() const {
  Time earliest = kNever;
  for (const auto& [address, check] : checks_) earliest = std::min(earliest, check.due);
  return earliest;
}

}  // namespace pset
