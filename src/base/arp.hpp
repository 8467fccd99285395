// What Linux does when a request for a neighbour's address is lost, as in a loss of carrier.
#pragma once

#include "base/ids.hpp"

namespace pset {

// It repeats its ARP request after a second, by a timer that can be 80 ms late, and sends that
// neighbour nothing meanwhile.
constexpr Duration kArpRetry = std::chrono::milliseconds(1100);

// What a daemon learns of its side path to a peer, which no pending ARP request can block.
enum class SideNews : uint8_t {
  kProved,    // the peer's kernel has answered a check
  kAnswered,  // the peer has answered a probe
  kLost,      // there is no such path, or a probe could not leave by it
  kVouched,   // the peer has proved its own path to this node
  kNoAddress  // the peer is on this node's link, where this node has no IPv6 link-local address
};

// Whether a verdict on a node would wait for ARP's retry, and why.
enum class ArpWait : uint8_t { kWaived, kNoLinkLocal, kFewNeighbours };

}  // namespace pset
