#include "launch/environment/network_watch.hpp"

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
#include <bit>
#include <memory>

#include "base/api_handles.hpp"
#include "launch/environment/mpi_settings.hpp"
#include "proctrack/open_files.hpp"

namespace pset::launch {
namespace {

AnyIp ip_in(const sockaddr& name) {
  if (name.sa_family == AF_INET)
    return AnyIp::from(AF_INET, &reinterpret_cast<const sockaddr_in&>(name).sin_addr);
  return AnyIp::from(AF_INET6, &reinterpret_cast<const sockaddr_in6&>(name).sin6_addr);
}

// Calls `visit(const ifaddrs&, AnyIp)` for each address that is not link-local. False if the
// look has failed.
template <class Visit>
bool for_each_address(Visit visit) {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return false;
  const std::unique_ptr<ifaddrs, FreeWith<freeifaddrs>> owner(first);
  for (const ifaddrs* one = first; one != nullptr; one = one->ifa_next) {
    const int family = one->ifa_addr != nullptr ? one->ifa_addr->sa_family : AF_UNSPEC;
    if (family != AF_INET && family != AF_INET6) continue;
    if (const AnyIp ip = ip_in(*one->ifa_addr); !ip.is_link_local()) visit(*one, ip);
  }
  return true;
}

unsigned bits_in(const sockaddr& mask) {
  unsigned bits = mask.sa_family == AF_INET ? AnyIp::kBitsBeforeV4 : 0;
  const AnyIp ones = ip_in(mask);
  for (const uint8_t byte : std::span(ones.bytes).subspan(bits / 8)) bits += std::popcount(byte);
  return bits;
}

// Nothing for the routes that IPv6 keeps for itself: to neighbours, to groups, to this node's own
// addresses, and in its cache. Those change while the network is sound.
std::optional<Subnet> destination_of(const nlmsghdr& message) {
  const auto* route = static_cast<const rtmsg*>(NLMSG_DATA(&message));
  const bool is_v4 = route->rtm_family == AF_INET;
  Subnet subnet{is_v4 ? AnyIp::from_v4(0) : AnyIp(),
                (is_v4 ? AnyIp::kBitsBeforeV4 : 0) + route->rtm_dst_len};
  auto left = static_cast<int>(RTM_PAYLOAD(&message));
  for (const rtattr* part = RTM_RTA(route); RTA_OK(part, left); part = RTA_NEXT(part, left)) {
    if (part->rta_type == RTA_DST) subnet.ip = AnyIp::from(route->rtm_family, RTA_DATA(part));
  }
  const bool is_upkeep = subnet.ip.is_link_local() || route->rtm_table == RT_TABLE_LOCAL ||
                         (route->rtm_flags & RTM_F_CLONED) != 0;
  return is_v4 || !is_upkeep ? std::optional(subnet) : std::nullopt;
}

}  // namespace

// An address comes and goes with its routes. Those that go with an interface are not announced.
Interfaces::Interfaces()
    : news_(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE)) {
  const sockaddr_nl name{.nl_family = AF_NETLINK,
                         .nl_groups = RTMGRP_LINK | RTMGRP_IPV4_ROUTE | RTMGRP_IPV6_ROUTE};
  std::ignore = bind(news_.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name);
  survey();
}

void Interfaces::survey() {
  connected_.reset();
  std::map<unsigned, Interface> found;
  const bool has_looked = for_each_address([&](const ifaddrs& one, const AnyIp& address) {
    Interface& interface = found[if_nametoindex(one.ifa_name)];
    const std::string_view label = one.ifa_name;  // of an alias, such as "eth0:1"
    interface.name = label.substr(0, label.find(':'));
    interface.is_running = (one.ifa_flags & IFF_RUNNING) != 0;
    interface.subnets.push_back({address, bits_in(*one.ifa_netmask)});
  });
  // Without a descriptor to spare, every port would seem to be gone. No interface has index 0.
  is_stale_ = !has_looked || found.contains(0);
  if (is_stale_) return;
  interfaces_ = std::move(found);
  ++surveys_;
}

std::map<std::string, std::vector<Subnet>> Interfaces::running() const {
  std::map<std::string, std::vector<Subnet>> running;
  for (const auto& [index, interface] : interfaces_) {
    if (interface.is_running) running.emplace(interface.name, interface.subnets);
  }
  return running;
}

const std::set<AnyIp>& Interfaces::connected() {
  if (!connected_) connected_ = connected_addresses();
  return *connected_;
}

bool Interfaces::take_change(std::span<const uint32_t> nodes) {
  alignas(nlmsghdr) static std::array<char, 32768> buffer;
  std::vector<Subnet> changed;
  bool has_lost_news = false;
  for (ssize_t left = 0;
       (left = recv(news_.get(), buffer.data(), buffer.size(), 0)) >= 0 || errno == ENOBUFS;) {
    has_lost_news = has_lost_news || left < 0;
    for (auto* message = reinterpret_cast<nlmsghdr*>(buffer.data()); NLMSG_OK(message, left);
         message = NLMSG_NEXT(message, left)) {
      read(*message, changed);
    }
  }
  const bool has_news = !changed.empty() || has_lost_news;
  if (has_news || is_stale_) survey();
  if (!has_news) return false;
  return has_lost_news || may_concern_ranks(changed, nodes);
}

// MPI may have another network than the daemons, and only its connections show which.
bool Interfaces::may_concern_ranks(const std::vector<Subnet>& changed,
                                   std::span<const uint32_t> nodes) {
  const auto is_changed = [&](const AnyIp& ip) {
    unsigned nearest = 0;  // a wider route carries nothing to a subnet that is attached
    for (const auto& [index, interface] : interfaces_) {
      for (const Subnet& subnet : interface.subnets) {
        if (interface.is_running && subnet.holds(ip)) nearest = std::max(nearest, subnet.bits);
      }
    }
    return std::ranges::any_of(
        changed, [&](const Subnet& subnet) { return subnet.holds(ip) && subnet.bits >= nearest; });
  };
  if (has_fabric() || std::ranges::any_of(nodes, is_changed, AnyIp::from_v4)) return true;
  const std::set<AnyIp>& used = connected();
  return used.empty() || std::ranges::any_of(used, is_changed);
}

void Interfaces::read(const nlmsghdr& message, std::vector<Subnet>& changed) {
  if (message.nlmsg_type == RTM_NEWROUTE || message.nlmsg_type == RTM_DELROUTE) {
    if (const std::optional<Subnet> subnet = destination_of(message)) changed.push_back(*subnet);
  }
  if (message.nlmsg_type != RTM_NEWLINK) return;
  const auto* link = static_cast<const ifinfomsg*>(NLMSG_DATA(&message));
  const auto known = interfaces_.find(link->ifi_index);
  if (known != interfaces_.end() &&
      known->second.is_running != ((link->ifi_flags & IFF_RUNNING) != 0))
    std::ranges::copy(known->second.subnets, std::back_inserter(changed));
}

bool is_on_veth(uint32_t ip) {
  ethtool_drvinfo facts{.cmd = ETHTOOL_GDRVINFO};
  for_each_address([&](const ifaddrs& interface, const AnyIp& address) {
    if (address != AnyIp::from_v4(ip)) return;
    ifreq question{};
    std::string_view(interface.ifa_name).copy(question.ifr_name, IFNAMSIZ - 1);
    question.ifr_data = reinterpret_cast<char*>(&facts);
    const Descriptor kernel(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    ioctl(kernel.get(), SIOCETHTOOL, &question);
  });
  return std::string_view(facts.driver) == "veth";
}

}  // namespace pset::launch
