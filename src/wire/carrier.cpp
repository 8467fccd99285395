#include "wire/carrier.hpp"

#include <linux/rtnetlink.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <array>
#include <cstring>
#include <fstream>
#include <utility>

#include "base/address.hpp"

namespace pset {
namespace {

Descriptor open_netlink() {
  return Descriptor(::socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE));
}

// The index of the interface by which such a packet would leave, or 0. It need not be the one that
// has the address `from`, which routed sites put on lo.
int interface_of_route(int netlink, Address from, Address to) {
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
  if (::send(netlink, &question, sizeof question, 0) < 0) return 0;
  const ssize_t size = ::recv(netlink, &answer, sizeof answer, 0);
  if (answer.head.nlmsg_type != RTM_NEWROUTE) return 0;
  int left = static_cast<int>(size - NLMSG_SPACE(sizeof(rtmsg)));
  int index = 0;
  for (rtattr* one = RTM_RTA(&answer.route); RTA_OK(one, left); one = RTA_NEXT(one, left)) {
    if (one->rta_type == RTA_OIF) std::memcpy(&index, RTA_DATA(one), sizeof index);
  }
  return index;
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
  uv_poll_start(&poll_->poll, UV_READABLE, [](uv_poll_t* poll, int /*status*/, int /*events*/) {
    auto* carrier = static_cast<Carrier*>(poll->data);
    carrier->read_news();
    carrier->on_change_();
  });
}

bool Carrier::is_lost_towards(Address peer) const {
  // The loop may not have come to the news yet.
  if (!has_changed_ && ::recv(news_.get(), nullptr, 0, MSG_PEEK) < 0) return false;
  const Descriptor netlink = open_netlink();
  ifreq interface {};
  interface.ifr_ifindex = interface_of_route(netlink.get(), self_, peer);
  return ::ioctl(netlink.get(), SIOCGIFNAME, &interface) == 0 &&
         ::ioctl(netlink.get(), SIOCGIFFLAGS, &interface) == 0 &&
         (interface.ifr_flags & IFF_RUNNING) == 0;
}

bool Carrier::loss_drops_neighbours() {
  return std::ifstream("/proc/sys/net/ipv4/conf/all/arp_evict_nocarrier").get() != '0';
}

}  // namespace pset
