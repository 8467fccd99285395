#include "os/network_watch.hpp"

#include <ifaddrs.h>
#include <linux/ethtool.h>
#include <linux/rtnetlink.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <memory>

#include "base/api_handles.hpp"
#include "launch/environment/mpi_settings.hpp"
#include "proctrack/open_files.hpp"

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

Subnet destination_of(const nlmsghdr& message) {
  const auto* route = static_cast<const rtmsg*>(NLMSG_DATA(&message));
  Subnet subnet{.mask = static_cast<uint32_t>(~uint64_t{0} << (32 - route->rtm_dst_len))};
  auto left = static_cast<int>(RTM_PAYLOAD(&message));
  for (const rtattr* part = RTM_RTA(route); RTA_OK(part, left); part = RTA_NEXT(part, left)) {
    if (part->rta_type == RTA_DST) subnet.ip = ntohl(*static_cast<uint32_t*>(RTA_DATA(part)));
  }
  return subnet;
}

}  // namespace

// An address comes and goes with its routes. Those that go with an interface are not announced.
Interfaces::Interfaces()
    : news_(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE)) {
  const sockaddr_nl name{.nl_family = AF_NETLINK, .nl_groups = RTMGRP_LINK | RTMGRP_IPV4_ROUTE};
  std::ignore = bind(news_.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name);
  survey();
}

void Interfaces::survey() {
  interfaces_.clear();
  for_each_address([&](const ifaddrs& one, uint32_t address) {
    Interface& interface = interfaces_[if_nametoindex(one.ifa_name)];
    const auto* mask = reinterpret_cast<const sockaddr_in*>(one.ifa_netmask);
    interface.is_running = (one.ifa_flags & IFF_RUNNING) != 0;
    interface.subnets.push_back({ntohl(address), ntohl(mask->sin_addr.s_addr)});
  });
}

bool Interfaces::take_change(std::span<const uint32_t> nodes) {
  alignas(nlmsghdr) static std::array<char, 32768> buffer;
  std::vector<Subnet> changed;
  for (ssize_t left = 0;
       (left = recv(news_.get(), buffer.data(), buffer.size(), 0)) >= 0 || errno == ENOBUFS;) {
    if (left < 0) changed.emplace_back();  // news was lost, so it may have been any
    for (auto* message = reinterpret_cast<nlmsghdr*>(buffer.data()); NLMSG_OK(message, left);
         message = NLMSG_NEXT(message, left)) {
      read(*message, changed);
    }
  }
  if (changed.empty()) return false;
  survey();
  return may_concern_ranks(changed, nodes);
}

// MPI may have another network than the daemons, and only its connections show which.
bool Interfaces::may_concern_ranks(const std::vector<Subnet>& changed,
                                   std::span<const uint32_t> nodes) const {
  const auto is_changed = [&](uint32_t ip) {
    uint32_t nearest = 0;  // a wider route carries nothing to a subnet that is attached
    for (const auto& [index, interface] : interfaces_) {
      for (const Subnet subnet : interface.subnets) {
        if (interface.is_running && subnet.holds(ip)) nearest = std::max(nearest, subnet.mask);
      }
    }
    return std::ranges::any_of(
        changed, [&](Subnet subnet) { return subnet.holds(ip) && subnet.mask >= nearest; });
  };
  if (has_fabric() || std::ranges::any_of(nodes, is_changed)) return true;
  const std::set<uint32_t> used = connected_addresses();
  return used.empty() || std::ranges::any_of(used, is_changed);
}

void Interfaces::read(const nlmsghdr& message, std::vector<Subnet>& changed) {
  if (message.nlmsg_type == RTM_NEWROUTE || message.nlmsg_type == RTM_DELROUTE)
    changed.push_back(destination_of(message));
  if (message.nlmsg_type != RTM_NEWLINK) return;
  const auto* link = static_cast<const ifinfomsg*>(NLMSG_DATA(&message));
  const auto known = interfaces_.find(link->ifi_index);
  if (known != interfaces_.end() &&
      known->second.is_running != ((link->ifi_flags & IFF_RUNNING) != 0))
    std::ranges::copy(known->second.subnets, std::back_inserter(changed));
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
