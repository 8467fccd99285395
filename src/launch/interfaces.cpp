#include "launch/interfaces.hpp"

#include <ifaddrs.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <memory>

#include "base/api_handles.hpp"

namespace pset::launch {
namespace {

std::set<uint32_t> working_addresses() {
  ifaddrs* first = nullptr;
  getifaddrs(&first);
  const std::unique_ptr<ifaddrs, FreeWith<freeifaddrs>> owner(first);
  std::set<uint32_t> addresses;
  for (const ifaddrs* one = first; one != nullptr; one = one->ifa_next) {
    const auto* name = reinterpret_cast<const sockaddr_in*>(one->ifa_addr);
    if (name != nullptr && name->sin_family == AF_INET && (one->ifa_flags & IFF_RUNNING) != 0) {
      addresses.insert(name->sin_addr.s_addr);
    }
  }
  return addresses;
}

}  // namespace

Interfaces::Interfaces()
    : news_(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE)) {
  const sockaddr_nl name{.nl_family = AF_NETLINK, .nl_groups = RTMGRP_LINK | RTMGRP_IPV4_IFADDR};
  std::ignore = bind(news_.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name);
  working_ = working_addresses();
}

bool Interfaces::take_change() {
  bool has_news = false;
  while (recv(news_.get(), nullptr, 0, 0) >= 0) has_news = true;
  if (!has_news) return false;
  const std::set<uint32_t> before = std::exchange(working_, working_addresses());
  return working_ != before;
}

}  // namespace pset::launch
