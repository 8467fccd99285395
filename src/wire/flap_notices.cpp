#include "wire/flap_notices.hpp"

#include <ifaddrs.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <sodium.h>

#include <utility>

#include "base/address.hpp"
#include "base/arp.hpp"
#include "wire/datagram.hpp"
#include "wire/digest.hpp"

namespace pset {
namespace {

// One notice serves all witnesses, and the second makes up for its loss. A flap so costs eight
// broadcasts at most.
constexpr int kNoticesInABurst = 2;
constexpr Duration kBetweenBursts = std::chrono::milliseconds(300);

uint32_t ip_in(const sockaddr* address) {
  return ntohl(reinterpret_cast<const sockaddr_in*>(address)->sin_addr.s_addr);
}

}  // namespace

// The body of a Datagram.
struct FlapNotices::Note {
  Address to;
  std::optional<Duration> ago;  // none in a summons
  uint64_t run = 0;             // a notice's sender draws this at its start
  uint64_t serial = 0;          // rises with each notice of that run

  [[nodiscard]] bool valid() const { return !ago || (*ago >= Duration() && *ago < kArpRetry); }
  PSET_FIELDS(to, ago, run, serial)
};

FlapNotices::FlapNotices(uv_loop_t* loop, const Identity& self, Send send, OnNotice on_notice)
    : self_(self.address),
      key_(key_for("flap notices", self.key)),
      send_(std::move(send)),
      on_notice_(std::move(on_notice)),
      routes_(self.address),
      subnet_(subnet_of(self.address)) {
  ::randombytes_buf(&run_, sizeof run_);
  if (!subnet_) return;
  port_.emplace(
      loop, broadcast_for(self_), [this](std::string_view packet) { receive(packet); },
      DatagramPort::Kind::kBroadcast);
  link_news_.emplace(loop, RTMGRP_LINK, [this] { follow_carrier(); });
  carrier_changes_ = routes_.carrier_changes_of(subnet_->interface);
}

std::optional<FlapNotices::Subnet> FlapNotices::subnet_of(Address self) {
  ifaddrs* all = nullptr;
  if (ip_of(self) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET || ::getifaddrs(&all) != 0)
    return std::nullopt;
  std::optional<Subnet> found;
  for (const ifaddrs* one = all; one != nullptr; one = one->ifa_next) {
    if (one->ifa_addr == nullptr || one->ifa_addr->sa_family != AF_INET ||
        ip_in(one->ifa_addr) != ip_of(self) ||
        (one->ifa_flags & (IFF_BROADCAST | IFF_NOARP)) != IFF_BROADCAST) {
      continue;
    }
    // A subnet of one or two addresses has none for broadcasts.
    if (const uint32_t host_bits = ~ip_in(one->ifa_netmask); host_bits > 1)
      found = {::if_nametoindex(one->ifa_name), host_bits};
  }
  ::freeifaddrs(all);
  return found;
}

Address FlapNotices::broadcast_for(Address member) const {
  return make_address(ip_of(member) | subnet_->host_bits, port_of(member));
}

// The kernel's count also shows a flap that was over before this daemon could look.
void FlapNotices::follow_carrier() {
  const std::optional<uint32_t> changes = routes_.carrier_changes_of(subnet_->interface);
  if (!changes || std::exchange(carrier_changes_, changes).value_or(*changes) == *changes) return;
  changed_at_ = current_time();
  burst_began_ = Time::min();
}

void FlapNotices::summon(Address peer) {
  if (subnet_ && ip_of(broadcast_for(peer)) == ip_of(broadcast_for(self_)))
    send_(peer, Datagram::seal(key_, self_, {0, encode(Note{peer})}));
}

void FlapNotices::answer(Address summoner) {
  follow_carrier();
  const Time now = current_time();
  if (now >= changed_at_ + kArpRetry) return;
  if (now >= burst_began_ + kBetweenBursts) {
    burst_began_ = now;
    notices_ = 0;
  }
  if (notices_ == kNoticesInABurst) return;
  ++notices_;
  const Address all = make_address(ip_of(broadcast_for(self_)), port_of(summoner));
  const Note notice{all, now - changed_at_, run_, ++serial_};
  port_->send(all, Datagram::seal(key_, self_, {0, encode(notice)}));
}

bool FlapNotices::receive(std::string_view packet) {
  const std::optional<Datagram> datagram = Datagram::read(packet);
  const std::optional<LinkSlice> slice = datagram ? datagram->open(key_) : std::nullopt;
  if (!slice) return false;
  const Result<Note> note = decode<Note>(slice->bytes);
  if (!note) return false;
  if (note->ago) {
    uint64_t& last = last_serials_[note->run];
    if (note->serial <= last) return true;  // a replay would keep a dead node alive
    last = note->serial;
    on_notice_(datagram->claimed_sender(), *note->ago);
  } else if (subnet_ && note->to == self_) {
    answer(datagram->claimed_sender());
  }
  return true;
}

}  // namespace pset
