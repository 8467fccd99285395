#include "wire/netlink.hpp"

#include <linux/rtnetlink.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <array>
#include <cstring>
#include <utility>

#include "base/address.hpp"

namespace pset {
namespace {

Descriptor open_netlink() {
  return Descriptor(::socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE));
}

template <class Value>
struct Attribute {
  rtattr head;
  Value value;
};

template <class Value>
Attribute<Value> attribute(uint16_t type, Value value) {
  return {{sizeof(Attribute<Value>), type}, value};
}

template <class Body>
struct Answer {
  nlmsghdr head;
  Body body;
  std::array<char, 512> attributes;
};

// Returns the answer's size, or 0 if it is not of the type `wanted`. The kernel answers within the
// send, and with one message, so no answer is ever left for the next question.
template <class Question, class Body>
ssize_t ask(int socket, const Question& question, uint16_t wanted, Answer<Body>& answer) {
  if (::send(socket, &question, sizeof question, 0) < 0) return 0;
  const ssize_t size = ::recv(socket, &answer, sizeof answer, 0);
  return size > 0 && answer.head.nlmsg_type == wanted ? size : 0;
}

}  // namespace

int Routes::socket() {
  if (socket_.get() < 0) socket_ = open_netlink();
  return socket_.get();
}

std::optional<Routes::Route> Routes::to(Address peer) {
  const struct Question {
    nlmsghdr head;
    rtmsg route;
    Attribute<uint32_t> from;
    Attribute<uint32_t> to;
  } question{{sizeof(Question), RTM_GETROUTE, NLM_F_REQUEST},
             {.rtm_family = AF_INET, .rtm_dst_len = 32, .rtm_src_len = 32},
             attribute(RTA_SRC, htonl(ip_of(self_))),
             attribute(RTA_DST, htonl(ip_of(peer)))};
  Answer<rtmsg> answer{};
  const ssize_t size = ask(socket(), question, RTM_NEWROUTE, answer);
  if (size == 0) return std::nullopt;
  Route route;
  int left = static_cast<int>(size - NLMSG_SPACE(sizeof(rtmsg)));
  for (rtattr* one = RTM_RTA(&answer.body); RTA_OK(one, left); one = RTA_NEXT(one, left)) {
    if (one->rta_type == RTA_OIF) std::memcpy(&route.index, RTA_DATA(one), sizeof route.index);
    route.has_gateway |= one->rta_type == RTA_GATEWAY || one->rta_type == RTA_VIA;
  }
  ifreq interface {};
  interface.ifr_ifindex = static_cast<int>(route.index);
  if (::ioctl(socket(), SIOCGIFNAME, &interface) != 0) return std::nullopt;
  route.interface = interface.ifr_name;
  return route;
}

std::optional<int> Routes::flags_of(const std::string& interface) {
  ifreq request{};
  interface.copy(request.ifr_name, IFNAMSIZ - 1);
  if (interface.empty() || ::ioctl(socket(), SIOCGIFFLAGS, &request) != 0) return std::nullopt;
  return request.ifr_flags;
}

// The answer is cut short, but the count is among its first attributes.
std::optional<uint32_t> Routes::carrier_changes_of(uint32_t interface) {
  const struct Question {
    nlmsghdr head;
    ifinfomsg link;
  } question{{sizeof(Question), RTM_GETLINK, NLM_F_REQUEST},
             {.ifi_index = static_cast<int>(interface)}};
  Answer<ifinfomsg> answer{};
  const ssize_t size = ask(socket(), question, RTM_NEWLINK, answer);
  if (size == 0) return std::nullopt;
  int left = static_cast<int>(size - NLMSG_SPACE(sizeof(ifinfomsg)));
  for (rtattr* one = IFLA_RTA(&answer.body); RTA_OK(one, left); one = RTA_NEXT(one, left)) {
    if (one->rta_type != IFLA_CARRIER_CHANGES) continue;
    uint32_t changes = 0;
    std::memcpy(&changes, RTA_DATA(one), sizeof changes);
    return changes;
  }
  return std::nullopt;
}

bool Routes::is_resolved(const sockaddr_in6& neighbour) {
  const struct Question {
    nlmsghdr head;
    ndmsg entry;
    Attribute<in6_addr> address;
  } question{{sizeof(Question), RTM_GETNEIGH, NLM_F_REQUEST},
             {.ndm_family = AF_INET6, .ndm_ifindex = static_cast<int>(neighbour.sin6_scope_id)},
             attribute(NDA_DST, neighbour.sin6_addr)};
  Answer<ndmsg> answer{};
  constexpr int kResolved =
      NUD_REACHABLE | NUD_STALE | NUD_DELAY | NUD_PROBE | NUD_PERMANENT | NUD_NOARP;
  return ask(socket(), question, RTM_NEWNEIGH, answer) != 0 &&
         (answer.body.ndm_state & kResolved) != 0;
}

KernelNews::KernelNews(uv_loop_t* loop, uint32_t groups, std::function<void()> on_change)
    : on_change_(std::move(on_change)), socket_(open_netlink()) {
  const sockaddr_nl name{.nl_family = AF_NETLINK, .nl_groups = groups};
  if (::bind(socket_.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) != 0) return;
  poll_ = make_handle(loop, this, uv_poll_init, socket_.get());
  listen();
}

// libuv stops a poll whose socket has overflowed, so each piece of news starts it anew.
void KernelNews::listen() {
  uv_poll_start(&poll_->poll, UV_READABLE, [](uv_poll_t* poll, int /*status*/, int /*events*/) {
    auto* news = static_cast<KernelNews*>(poll->data);
    while (::recv(news->socket_.get(), nullptr, 0, 0) >= 0 || errno == ENOBUFS) continue;
    news->listen();
    news->on_change_();
  });
}

bool KernelNews::is_waiting() const { return ::recv(socket_.get(), nullptr, 0, MSG_PEEK) >= 0; }

}  // namespace pset
