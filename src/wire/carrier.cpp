#include "wire/carrier.hpp"

#include <linux/rtnetlink.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <array>
#include <cstring>
#include <fstream>
#include <optional>
#include <utility>

#include "base/address.hpp"

namespace pset {
namespace {

Descriptor open_netlink() {
  return Descriptor(::socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE));
}

// The name of the interface by which such a packet would leave, if any. It need not be the one that
// has the address `from`, which routed sites put on lo.
std::string interface_of_route(int netlink, Address from, Address to) {
  struct Ip {
    rtattr head;
    uint32_t value;
  };
  const struct Question {
    nlmsghdr head;
    rtmsg route;
    Ip from;
    Ip to;
  } question{{sizeof(Question), RTM_GETROUTE, NLM_F_REQUEST},
             {.rtm_family = AF_INET, .rtm_dst_len = 32, .rtm_src_len = 32},
             {{sizeof(Ip), RTA_SRC}, htonl(ip_of(from))},
             {{sizeof(Ip), RTA_DST}, htonl(ip_of(to))}};
  struct {
    nlmsghdr head;
    rtmsg route;
    std::array<char, 512> attributes;
  } answer{};
  // The kernel answers within the send.
  if (::send(netlink, &question, sizeof question, 0) < 0) return {};
  const ssize_t size = ::recv(netlink, &answer, sizeof answer, 0);
  if (answer.head.nlmsg_type != RTM_NEWROUTE) return {};
  int left = static_cast<int>(size - NLMSG_SPACE(sizeof(rtmsg)));
  int index = 0;
  for (rtattr* one = RTM_RTA(&answer.route); RTA_OK(one, left); one = RTA_NEXT(one, left)) {
    if (one->rta_type == RTA_OIF) std::memcpy(&index, RTA_DATA(one), sizeof index);
  }
  ifreq interface {};
  interface.ifr_ifindex = index;
  return ::ioctl(netlink, SIOCGIFNAME, &interface) == 0 ? interface.ifr_name : "";
}

// Nothing if there is no such interface.
std::optional<bool> is_running(int socket, const std::string& name) {
  ifreq interface {};
  name.copy(interface.ifr_name, IFNAMSIZ - 1);
  if (name.empty() || ::ioctl(socket, SIOCGIFFLAGS, &interface) != 0) return std::nullopt;
  return (interface.ifr_flags & IFF_RUNNING) != 0;
}

}  // namespace

Carrier::Carrier(uv_loop_t* loop, Address self, std::function<void()> on_change)
    : self_(self), on_change_(std::move(on_change)), news_(open_netlink()) {
  const sockaddr_nl name{.nl_family = AF_NETLINK, .nl_groups = RTMGRP_LINK};
  if (::bind(news_.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) != 0) return;
  poll_ = make_handle(loop, this, uv_poll_init, news_.get());
  read_news();
}

// libuv stops a poll whose socket has overflowed, so each call starts it anew.
void Carrier::read_news() {
  while (::recv(news_.get(), nullptr, 0, 0) >= 0 || errno == ENOBUFS) has_changed_ = true;
  interfaces_.clear();
  uv_poll_start(&poll_->poll, UV_READABLE, [](uv_poll_t* poll, int /*status*/, int /*events*/) {
    auto* carrier = static_cast<Carrier*>(poll->data);
    carrier->read_news();
    carrier->on_change_();
  });
}

bool Carrier::is_lost_towards(Address peer) const {
  // The loop may not have come to the news yet.
  const bool has_news = ::recv(news_.get(), nullptr, 0, MSG_PEEK) >= 0;
  if (!has_changed_ && !has_news) return false;
  std::string& interface = interfaces_[peer];
  if (!has_news && is_running(news_.get(), interface).value_or(false)) return false;
  // The route may have moved to another interface.
  interface = interface_of_route(open_netlink().get(), self_, peer);
  return !is_running(news_.get(), interface).value_or(true);
}

bool Carrier::loss_drops_neighbours() {
  return std::ifstream("/proc/sys/net/ipv4/conf/all/arp_evict_nocarrier").get() != '0';
}

}  // namespace pset
