// Tells whether the interface that leads to a peer has its carrier.
//
// Linux drops its neighbour entries with the carrier. A packet that is sent meanwhile begins an ARP
// request, which is lost and is repeated only after a second. Until then the kernel can't answer
// that neighbour, however soon the carrier returns. Settings::arp_wait outlasts that once. But in a
// series of flaps each retry could fall into the next one, and the node would never be heard. So a
// daemon sends nothing without a carrier.
#pragma once

#include <functional>
#include <string>
#include <unordered_map>

#include "wire/netlink.hpp"

namespace pset {

class Carrier {
 public:
  // `on_change` is called from the loop whenever one of this node's interfaces has changed.
  Carrier(uv_loop_t* loop, Address self, std::function<void()> on_change);
  Carrier(const Carrier&) = delete;
  Carrier& operator=(const Carrier&) = delete;

  // False until an interface has changed, and if the kernel can't tell. While the carrier is there
  // it costs two system calls at most, so it can be asked before each packet.
  [[nodiscard]] bool is_lost_towards(Address peer) const;
  // False if net.ipv4.conf.all.arp_evict_nocarrier is 0.
  [[nodiscard]] static bool loss_drops_neighbours();

 private:
  mutable Routes routes_;
  KernelNews news_;
  bool has_changed_ = false;
  mutable std::unordered_map<Address, std::string> interfaces_;  // by peer, since the last news
};

}  // namespace pset
