// Lets a node that ARP hides say that its link has flapped, so that witnesses count its silence
// from the last flap.
//
// Such a node still receives, and a broadcast needs no neighbour entry. So a witness *summons* it,
// and it answers to its subnet's broadcast address, but only while ARP may be pending after a flap.
// This needs no IPv6. Nor does it need a proof, since the lack of a notice shows nothing.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "wire/datagram_port.hpp"
#include "wire/handshake.hpp"
#include "wire/netlink.hpp"

namespace pset {

class FlapNotices {
 public:
  // Sends from the daemon's IPv4 port, whose packets receive() takes.
  using Send = std::function<void(Address to, std::string_view packet)>;
  // The peer's carrier returned so long `ago`.
  using OnNotice = std::function<void(Address peer, Duration ago)>;

  // It does nothing unless the daemon's address is on a subnet that has ARP and broadcasts.
  FlapNotices(uv_loop_t* loop, const Identity& self, Send send, OnNotice on_notice);
  FlapNotices(FlapNotices&&) = delete;

  void summon(Address peer);
  // False unless the packet is a summons or a notice of this job.
  bool receive(std::string_view packet);

 private:
  struct Note;
  struct Subnet {
    uint32_t interface = 0;
    uint32_t host_bits = 0;
  };

  [[nodiscard]] static std::optional<Subnet> subnet_of(Address self);
  [[nodiscard]] Address broadcast_for(Address member) const;
  void follow_carrier();
  void answer(Address summoner);

  Address self_;
  Key key_;
  Send send_;
  OnNotice on_notice_;
  Routes routes_;
  std::optional<Subnet> subnet_;
  std::optional<DatagramPort> port_;  // on the broadcast address
  std::optional<KernelNews> link_news_;
  std::optional<uint32_t> carrier_changes_;
  Time changed_at_ = Time::min();
  Time burst_began_ = Time::min();
  int notices_ = 0;  // in that burst
  uint64_t run_ = 0;
  uint64_t serial_ = 0;
  std::map<uint64_t, uint64_t> last_serials_;  // by the run of each daemon that has had a flap
};

}  // namespace pset
