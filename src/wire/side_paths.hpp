// Side paths: ways to ask a peer's kernel for a sign of life that no pending ARP request can block.
//
// If neither node's route to the other uses ARP, the usual probes are such a way. Otherwise the
// peer must be on this node's link, and is asked at its IPv6 link-local address, for which kernels
// keep a neighbour cache apart from ARP's. Each probe there has two parts:
//
//   - A TCP connection, which the peer's kernel answers even while its daemon is paused. After a
//     flap that kernel must first find this node again, and one lost packet costs it a second.
//   - A datagram, which the peer's daemon answers to this node's own multicast group. That needs
//     no neighbour entry, so each such answer is a new chance however many packets are lost.
//
// A proof tries both. It is renewed by the first alone, since a switch may flood multicasts.
// A firewall may begin to bar both while the proof is still trusted. So each proved path also has a
// HeldConnection, which is nudged just before a verdict.
#pragma once

#include <map>

#include "base/arp.hpp"
#include "wire/handshake.hpp"
#include "wire/link_local_port.hpp"
#include "wire/netlink.hpp"
#include "wire/prober.hpp"

namespace pset {

class SidePaths {
 public:
  // Sends from the daemon's IPv4 port, whose packets receive() takes.
  using Send = std::function<void(Address to, std::string_view packet)>;
  using OnNews = std::function<void(Address peer, SideNews news)>;

  SidePaths(uv_loop_t* loop, const Identity& self, Send send, OnNews on_news);
  SidePaths(SidePaths&&) = delete;

  // Tries to prove the path to `peer`. A failure mostly brings no news.
  void check(Time now, Address peer);
  // Asks on a path that has been proved. The news is kLost if the question could not leave.
  void probe(Time now, Address peer);
  // Asks on the held connection too. The answer is told by one of the next probes.
  void nudge(Time now, Address peer);
  // False unless the packet is a note of this job's side paths.
  bool receive(std::string_view packet);
  // Gives up old probes. Call it no later than deadline().
  void tick(Time now) { prober_.tick(now); }
  [[nodiscard]] Time deadline() const { return prober_.deadline(); }

 private:
  struct Note;
  struct Received;
  enum class Way : uint8_t { kNone, kWithoutArp, kLinkLocal };
  // A check *asks* by IPv4, *calls* the daemon at its link-local address, and *knocks* at its
  // kernel there. Probes call and knock at once.
  enum class Stage : uint8_t { kIdle, kAsked, kCalled, kKnocked, kWatched };
  struct Peer {
    Way way = Way::kNone;  // as last proved
    Stage stage = Stage::kIdle;
    LinkLocal address{};
    uint64_t nonce = 0;   // of the last check, and of the probes since
    int open_checks = 0;  // since the last that succeeded
    Time answered_at{};   // by multicast, in a check
    Time checked_at{};
    Time heard_at{};  // in answer to a probe
    std::optional<HeldConnection> held;
  };

  // The way that this node's own route allows. It opens the link-local port if that is needed.
  [[nodiscard]] Way way_to(Address peer);
  [[nodiscard]] bool has_no_arp(const Routes::Route& route);
  [[nodiscard]] bool ask_aside(Time now, Address address, const Peer& peer);
  [[nodiscard]] bool call(Address address, const Peer& peer);
  void knock(Time now, Address address, Peer& peer);
  void answer(Address asker, uint64_t nonce);
  void answer_call(Address caller, uint64_t nonce, const Note& note);
  void take_answer(Address address, Peer& peer, const Note& note);
  void take_sign_of_life(Address address, bool by_daemon);
  void succeed(Address address, Peer& peer, Way way);
  void lose(Address address);
  void follow_routes();
  [[nodiscard]] std::string seal(const Note& note, uint64_t nonce) const;
  [[nodiscard]] std::optional<Received> open(std::string_view packet) const;
  // The sender, if the note answers this daemon's last question to it.
  [[nodiscard]] Peer* asked(const Received& received);
  void receive_aside(std::string_view packet);

  uv_loop_t* loop_;
  Address self_;
  Key key_;
  Send send_;
  OnNews on_news_;
  Routes routes_;
  Prober prober_;
  std::unique_ptr<LinkLocalPort> port_;
  std::map<Address, Peer> peers_;
  // When each peer was last told that the route to it has no ARP, and the news of routes.
  std::map<Address, Time> told_without_arp_;
  std::optional<KernelNews> route_news_;
  Time second_began_{};
  int multicasts_ = 0;  // in that second
};

}  // namespace pset
