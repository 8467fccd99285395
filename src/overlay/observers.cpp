#include "overlay/observers.hpp"

#include <algorithm>

#include "base/lists.hpp"
#include "base/stride.hpp"

namespace pset {
namespace {

constexpr size_t kSteady = 2;
constexpr size_t kShifting = 2;
constexpr uint32_t kCandidates = 24;
constexpr size_t kNeighboursOnASide = 2;

// The seats a whole number of strides from `node`. The stride is unrelated to the ring's, so the
// daemons below one dead relay have their observers all over the tree.
std::vector<NodeId> at_strides(const Roster& roster, NodeId node, bool forward) {
  const uint32_t seats = roster.seats();
  uint32_t stride = scattering_stride(seats);
  if (!forward) stride = seats - stride % seats;
  std::vector<NodeId> found;
  for (uint32_t step = 1; step < seats && found.size() < kCandidates; ++step) {
    const NodeId other((node.value + uint64_t{step} * stride) % seats);
    if (roster.voters().test(other)) found.push_back(other);
  }
  return found;
}

}  // namespace

std::vector<NodeId> observers_of(const Roster& roster, const Bulletin& bulletin, NodeId coordinator,
                                 NodeId node) {
  std::vector<NodeId> observers = at_strides(roster, node, true);
  std::erase_if(observers,
                [&](NodeId other) { return other == coordinator || bulletin.late.test(other); });
  std::stable_partition(observers.begin(), observers.end(), [&](NodeId other) {
    return roster.host(other).rack != roster.host(node).rack;
  });
  if (observers.size() <= kSteady + kShifting) return observers;
  const auto shifting = observers.begin() + kSteady;
  const size_t skipped = bulletin.shift * kShifting % (observers.size() - kSteady);
  std::rotate(shifting, shifting + static_cast<ptrdiff_t>(skipped), observers.end());
  observers.resize(kSteady + kShifting);
  return observers;
}

std::vector<NodeId> observed_by(const Roster& roster, const Bulletin& bulletin, NodeId coordinator,
                                NodeId observer) {
  if (bulletin.late.empty()) return {};
  std::vector<NodeId> observed = at_strides(roster, observer, false);
  std::erase_if(observed, [&](NodeId node) {
    return !bulletin.late.test(node) ||
           std::ranges::count(observers_of(roster, bulletin, coordinator, node), observer) == 0;
  });
  return observed;
}

std::vector<NodeId> acquaintances_of(const Roster& roster, NodeId node) {
  return at_strides(roster, node, true);
}

std::vector<NodeId> side_peers_of(const Roster& roster, const Bitmap& late, NodeId node) {
  std::vector<NodeId> peers = at_strides(roster, node, false);
  std::erase_if(peers, [&](NodeId other) { return late.test(other); });
  peers.resize(std::min(peers.size(), kSteady + kShifting));
  const uint32_t seats = roster.seats();
  for (const uint64_t stride : {1U, seats - 1}) {
    size_t found = 0;
    for (uint32_t step = 1; step < seats && found < kNeighboursOnASide; ++step) {
      const NodeId other((node.value + step * stride) % seats);
      if (!roster.voters().test(other) || late.test(other)) continue;
      add_once(peers, other);
      ++found;
    }
  }
  return peers;
}

}  // namespace pset
