#include "wire/carrier.hpp"

#include <linux/rtnetlink.h>
#include <net/if.h>

#include <fstream>
#include <utility>

namespace pset {

Carrier::Carrier(uv_loop_t* loop, Address self, std::function<void()> on_change)
    : routes_(self), news_(loop, RTMGRP_LINK, [this, on_change = std::move(on_change)] {
        has_changed_ = true;
        interfaces_.clear();
        on_change();
      }) {}

bool Carrier::is_lost_towards(Address peer) const {
  const bool has_news = news_.is_waiting();
  if (!has_changed_ && !has_news) return false;
  std::string& interface = interfaces_[peer];
  if (!has_news && (routes_.flags_of(interface).value_or(0) & IFF_RUNNING) != 0) return false;
  // The route may have moved to another interface.
  interface = routes_.to(peer).value_or(Routes::Route()).interface;
  return (routes_.flags_of(interface).value_or(IFF_RUNNING) & IFF_RUNNING) == 0;
}

bool Carrier::loss_drops_neighbours() {
  return std::ifstream("/proc/sys/net/ipv4/conf/all/arp_evict_nocarrier").get() != '0';
}

}  // namespace pset
