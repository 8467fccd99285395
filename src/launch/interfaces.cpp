#include "launch/interfaces.hpp"

#include <ifaddrs.h>
#include <linux/ethtool.h>
#include <linux/rtnetlink.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <memory>

#include "base/api_handles.hpp"

namespace pset::launch {
namespace {

// Calls `visit(const ifaddrs&, uint32_t)` for each IPv4 address, which is in network order.
template <class Visit>
void for_each_address(Visit visit) {
  ifaddrs* first = nullptr;
  getifaddrs(&first);
  const std::unique_ptr<ifaddrs, FreeWith<freeifaddrs>> owner(first);
  for (const ifaddrs* one = first; one != nullptr; one = one->ifa_next) {
    const auto* name = reinterpret_cast<const sockaddr_in*>(one->ifa_addr);
    if (name != nullptr && name->sin_family == AF_INET) visit(*one, name->sin_addr.s_addr);
  }
}

std::set<uint32_t> working_addresses() {
  std::set<uint32_t> addresses;
  for_each_address([&](const ifaddrs& interface, uint32_t address) {
    if ((interface.ifa_flags & IFF_RUNNING) != 0) addresses.insert(address);
  });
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

bool is_on_veth(uint32_t ip) {
  ethtool_drvinfo facts{.cmd = ETHTOOL_GDRVINFO};
  for_each_address([&](const ifaddrs& interface, uint32_t address) {
    if (ntohl(address) != ip) return;
    ifreq question{};
    std::string_view(interface.ifa_name).copy(question.ifr_name, IFNAMSIZ - 1);
    question.ifr_data = reinterpret_cast<char*>(&facts);
    const Descriptor kernel(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    ioctl(kernel.get(), SIOCETHTOOL, &question);
  });
  return std::string_view(facts.driver) == "veth";
}

}  // namespace pset::launch
