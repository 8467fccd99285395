#include "wire/side_paths.hpp"

#include <linux/rtnetlink.h>
#include <net/if.h>

#include <algorithm>
#include <utility>

#include "base/address.hpp"
#include "wire/datagram.hpp"
#include "wire/digest.hpp"

namespace pset {
namespace {

// After so long a path is proved whole again, and a peer that is no longer checked is forgotten.
constexpr Duration kWholeProofLasts = std::chrono::minutes(10);
// While a peer's kernel answers, its daemon is asked for no multicasts.
constexpr Duration kAnswerSparesCalls = std::chrono::milliseconds(25);
// Enough for a dozen witnesses to lose most of the answers.
constexpr int kMostMulticastsInASecond = 128;

}  // namespace

// The body of a Datagram, whose offset is the check's nonce.
struct SidePaths::Note {
  enum Kind : uint8_t {
    kAsk,         // by IPv4: which way does your route to me allow?
    kAnswer,      // by IPv4: `way`, at `address`
    kCall,        // to a link-local address: answer to the group of `address`
    kCallAnswer,  // to that group
    kVouch,       // by IPv4: I have proved the path to you
    kWithdrawal   // by IPv4: my route to you now uses ARP
  };

  Kind kind = kAsk;
  Way way = Way::kNone;
  bool vouches = false;  // a kAsk serves as a kVouch too
  std::string address;   // the sender's LinkLocal, or empty
  Address to;

  [[nodiscard]] static std::string text_of(const LinkLocal& own) {
    return {own.begin(), own.end()};
  }
  [[nodiscard]] LinkLocal link_local() const {
    LinkLocal bytes{};
    std::ranges::copy(address, bytes.begin());
    return bytes;
  }
  [[nodiscard]] bool valid() const {
    const bool has_address = kind == kCall || way == Way::kLinkLocal;
    return kind <= kWithdrawal && way <= Way::kLinkLocal &&
           address.size() == (has_address ? sizeof(LinkLocal) : 0);
  }
  PSET_FIELDS(kind, way, vouches, address, to)
};

struct SidePaths::Received {
  Address from;
  uint64_t nonce = 0;
  Note note;
};

SidePaths::SidePaths(uv_loop_t* loop, const Identity& self, Send send, OnNews on_news)
    : loop_(loop),
      self_(self.address),
      key_(key_for("side paths", self.key)),
      send_(std::move(send)),
      on_news_(std::move(on_news)),
      routes_(self.address),
      prober_(loop, self.address,
              [this](const Prober::Answer& answer) { take_sign_of_life(answer.from, false); }) {}

std::string SidePaths::seal(const Note& note, uint64_t nonce) const {
  return Datagram::seal(key_, self_, {nonce, encode(note)});
}

// ---- This node's own end ----

bool SidePaths::has_no_arp(const Routes::Route& route) {
  return (routes_.flags_of(route.interface).value_or(0) & (IFF_NOARP | IFF_LOOPBACK)) != 0;
}

SidePaths::Way SidePaths::way_to(Address peer) {
  const std::optional<Routes::Route> route = routes_.to(peer);
  if (!route) return Way::kNone;
  if (has_no_arp(*route)) return Way::kWithoutArp;
  if (route->has_gateway) return Way::kNone;
  // One link has the port. Only its loss of that address moves the port to another.
  if (port_ && LinkLocalPort::address_on(port_->interface()) != port_->address()) port_.reset();
  if (const auto address = port_ ? std::nullopt : LinkLocalPort::address_on(route->index)) {
    port_ = LinkLocalPort::open(loop_, route->index, *address, port_of(self_),
                                [this](std::string_view packet) { receive_aside(packet); });
  }
  if (!port_) on_news_(peer, SideNews::kNoAddress);
  return port_ && port_->interface() == route->index ? Way::kLinkLocal : Way::kNone;
}

// ---- Asking ----

void SidePaths::check(Time now, Address address) {
  std::erase_if(peers_,
                [&](const auto& item) { return now >= item.second.checked_at + kWholeProofLasts; });
  const Way way = way_to(address);
  if (way == Way::kNone) return lose(address);
  Peer& peer = peers_[address];
  peer.checked_at = now;
  peer.nonce = random_id();
  const bool holds = way == peer.way && peer.open_checks++ < 2;
  if (holds && way == Way::kLinkLocal && now < peer.answered_at + kWholeProofLasts)
    return knock(now, address, peer);
  peer.stage = Stage::kAsked;
  send_(address, seal({.kind = Note::kAsk, .vouches = holds, .to = address}, peer.nonce));
}

void SidePaths::take_answer(Address address, Peer& peer, const Note& note) {
  if (peer.stage != Stage::kAsked) return;
  if (note.way == Way::kNone || note.way != way_to(address)) return lose(address);
  if (note.way == Way::kWithoutArp) return succeed(address, peer, note.way);
  // Until the new address is proved, the old proof must not serve for it.
  if (std::exchange(peer.address, note.link_local()) != note.link_local()) lose(address);
  if (call(address, peer)) peer.stage = Stage::kCalled;
}

bool SidePaths::call(Address address, const Peer& peer) {
  return port_->send(
      port_->locate(peer.address, port_of(address)),
      seal({.kind = Note::kCall, .address = Note::text_of(port_->address()), .to = address},
           peer.nonce));
}

void SidePaths::knock(Time now, Address address, Peer& peer) {
  peer.stage = Stage::kKnocked;
  prober_.probe(now, address, port_->locate(peer.address, port_of(address)));
}

void SidePaths::take_sign_of_life(Address address, bool by_daemon) {
  const auto known = peers_.find(address);
  if (known == peers_.end() || !port_) return;
  Peer& peer = known->second;
  if (peer.stage == Stage::kWatched) {
    peer.heard_at = current_time();
    return on_news_(address, SideNews::kAnswered);
  }
  if (peer.stage == Stage::kKnocked && !by_daemon) {
    // Each probe needs this answer too, which kernels before 5.0 can't give.
    const bool resolved = routes_.is_resolved(port_->locate(peer.address, port_of(address)));
    return resolved ? succeed(address, peer, Way::kLinkLocal) : lose(address);
  }
  if (peer.stage != Stage::kCalled || !by_daemon) return;
  peer.answered_at = current_time();
  knock(peer.answered_at, address, peer);
}

void SidePaths::succeed(Address address, Peer& peer, Way way) {
  const bool has_vouched = way == Way::kWithoutArp && peer.way == way && peer.open_checks <= 2;
  if (!has_vouched) send_(address, seal({.kind = Note::kVouch, .to = address}, peer.nonce));
  peer.way = way;
  peer.stage = Stage::kIdle;
  peer.open_checks = 0;
  if (way == Way::kLinkLocal && !(peer.held && peer.held->is_ready()))
    peer.held.emplace(loop_, port_->locate(peer.address, port_of(address)));
  on_news_(address, SideNews::kProved);
}

void SidePaths::lose(Address address) {
  if (const auto known = peers_.find(address); known != peers_.end()) {
    known->second.way = Way::kNone;
    known->second.stage = Stage::kIdle;
    known->second.held.reset();
  }
  on_news_(address, SideNews::kLost);
}

void SidePaths::probe(Time now, Address address) {
  const auto known = peers_.find(address);
  if (known == peers_.end() || !ask_aside(now, address, known->second)) return lose(address);
  Peer& peer = known->second;
  peer.stage = Stage::kWatched;
  if (peer.held && peer.held->take_answer(now)) take_sign_of_life(address, false);
}

void SidePaths::nudge(Time now, Address address) {
  const auto known = peers_.find(address);
  if (known != peers_.end() && known->second.held) known->second.held->nudge(now);
}

// Without a neighbour entry this node has had a flap itself. A probe would then wait for a request
// that may be lost, and that request would keep this kernel from answering the peer's probes.
bool SidePaths::ask_aside(Time now, Address address, const Peer& peer) {
  if (peer.way == Way::kWithoutArp) {
    const std::optional<Routes::Route> route = routes_.to(address);
    return route && has_no_arp(*route);
  }
  if (peer.way == Way::kNone || !port_) return false;
  const sockaddr_in6 target = port_->locate(peer.address, port_of(address));
  const bool needs_call = now >= peer.heard_at + kAnswerSparesCalls;
  return routes_.is_resolved(target) && (!needs_call || call(address, peer)) &&
         prober_.probe(now, address, target);
}

// ---- Answering ----

void SidePaths::answer(Address asker, uint64_t nonce) {
  Note note{.kind = Note::kAnswer, .way = way_to(asker), .to = asker};
  if (note.way == Way::kWithoutArp && !route_news_) {
    route_news_.emplace(loop_, RTMGRP_LINK | RTMGRP_IPV4_ROUTE | RTMGRP_IPV4_RULE,
                        [this] { follow_routes(); });
    note.way = way_to(asker);  // a change until now has brought no news
  }
  if (note.way == Way::kWithoutArp) told_without_arp_[asker] = current_time();
  if (note.way == Way::kLinkLocal) note.address = Note::text_of(port_->address());
  send_(asker, seal(note, nonce));
}

void SidePaths::answer_call(Address caller, uint64_t nonce, const Note& note) {
  if (const Time now = current_time(); now >= second_began_ + std::chrono::seconds(1)) {
    second_began_ = now;
    multicasts_ = 0;
  }
  if (multicasts_ == kMostMulticastsInASecond) return;
  ++multicasts_;
  port_->send(port_->locate(LinkLocalPort::group_of(note.link_local()), port_of(caller)),
              seal({.kind = Note::kCallAnswer, .to = caller}, nonce));
}

void SidePaths::follow_routes() {
  const Time now = current_time();
  std::erase_if(told_without_arp_, [&](const auto& item) {
    const auto& [peer, told_at] = item;
    if (now >= told_at + kWholeProofLasts) return true;
    const std::optional<Routes::Route> route = routes_.to(peer);
    if (!route || has_no_arp(*route)) return false;
    send_(peer, seal({.kind = Note::kWithdrawal, .to = peer}, 0));
    return true;
  });
}

// ---- Receiving ----

std::optional<SidePaths::Received> SidePaths::open(std::string_view packet) const {
  const std::optional<Datagram> datagram = Datagram::read(packet);
  const std::optional<LinkSlice> slice = datagram ? datagram->open(key_) : std::nullopt;
  if (!slice) return std::nullopt;
  const Result<Note> note = decode<Note>(slice->bytes);
  if (!note || note->to != self_) return std::nullopt;
  return Received{datagram->claimed_sender(), slice->offset, *note};
}

SidePaths::Peer* SidePaths::asked(const Received& received) {
  const auto known = peers_.find(received.from);
  return known != peers_.end() && known->second.nonce == received.nonce ? &known->second : nullptr;
}

bool SidePaths::receive(std::string_view packet) {
  const std::optional<Received> received = open(packet);
  if (!received) return false;
  const auto& [from, nonce, note] = *received;
  if (note.kind == Note::kVouch || note.vouches) on_news_(from, SideNews::kVouched);
  if (note.kind == Note::kAsk) answer(from, nonce);
  if (note.kind == Note::kWithdrawal) lose(from);
  if (Peer* peer = asked(*received); peer != nullptr && note.kind == Note::kAnswer)
    take_answer(from, *peer, note);
  return true;
}

// Nothing here may close the port, which is reading.
void SidePaths::receive_aside(std::string_view packet) {
  const std::optional<Received> received = open(packet);
  if (!received) return;
  const auto& [from, nonce, note] = *received;
  if (note.kind == Note::kCall) answer_call(from, nonce, note);
  if (note.kind == Note::kCallAnswer && asked(*received) != nullptr) take_sign_of_life(from, true);
}

}  // namespace pset
