#include "wire/transport.hpp"

#include <netinet/tcp.h>

#include <algorithm>
#include <utility>

#include "base/arp.hpp"
#include "base/lists.hpp"

namespace pset {
namespace {

// A little over the time between two of a parent's checks for a firewall.
constexpr Duration kProbeRemembered = std::chrono::seconds(2);

}  // namespace

Transport::Transport(uv_loop_t* loop, const Identity& self, Receiver& receiver,
                     TransportCounters& counters, const TransportLimits& limits)
    : loop_(loop),
      self_(self),
      receiver_(receiver),
      counters_(counters),
      limits_(limits),
      pacer_(current_time().time_since_epoch().count() << 16) {}

Transport::~Transport() { counters_.peers = 0; }

Result<std::unique_ptr<Transport>> Transport::open(uv_loop_t* loop, const Identity& self,
                                                   Receiver& receiver, TransportCounters& counters,
                                                   const TransportLimits& limits) {
  std::unique_ptr<Transport> transport(new Transport(loop, self, receiver, counters, limits));
  const auto on_connection = [](uv_stream_t* listener, int status) {
    if (status == 0) static_cast<Transport*>(listener->data)->answer();
  };
  return listen_tcp(loop, self.address, transport.get(), on_connection).map([&](Handle listener) {
    // A daemon speaks first, and a probe never does. So probes stay in the kernel: they neither
    // wake this process nor fill its backlog while it is paused.
    set_tcp_option(descriptor_of(listener), TCP_DEFER_ACCEPT, 1);
    transport->listener_ = std::move(listener);
    return std::move(transport);
  });
}

// ---- Sending ----

bool Transport::admit(Address to, const Peer& peer, size_t size) {
  PSET_ASSERT(size > 0 && size <= kMaxFrameBytes);
  return admit(to, peer.reachable() ? peer.current->backlog_bytes() : peer.waiting_bytes, size);
}

bool Transport::admit(Address to, size_t backlog, size_t size) {
  if (backlog > limits_.backlog_bytes) {
    note_loss(to);
    return false;
  }
  ++counters_.messages_sent;
  counters_.bytes_sent += size;
  return true;
}

void Transport::send(Time now, Address to, const FileMessage& message) {
  Peer& peer = peers_[to];
  if (!peer.reachable() || peer.current->muted()) {
    std::string body(message.head);
    return message.rest.append_to(body) ? send(now, to, body) : note_loss(to);
  }
  dial_if_stuck(now, to, peer);
  if (admit(to, peer, message.size())) peer.current->send(message, now);
}

void Transport::send(Time now, Address to, std::string_view body, Haste haste) {
  Peer& peer = peers_[to];
  if (!admit(to, peer, body.size())) return;
  if (peer.reachable()) {
    peer.current->send(body, now, haste);
    // Either the link will move again, or a new one will open.
    if (!peer.current->stuck(now) || peer.waiting_bytes > limits_.backlog_bytes) return;
  }
  peer.waiting.emplace_back(body);
  peer.waiting_bytes += body.size();
  dial_if_due(now, to, peer);
}

void Transport::send_freight(Time now, Address to, uint64_t topic, std::string_view body,
                             Haste haste) {
  const Freight* ahead = pacer_.find(to);
  const size_t backlog = ahead != nullptr ? ahead->unsent_bytes() : 0;
  const bool is_long = body.size() > Pacer::kLeastPieceBytes;
  if (!is_long && backlog == 0) return send(now, to, body, haste);
  Peer& peer = peers_[to];
  dial_if_stuck(now, to, peer);
  if (is_long && ahead != nullptr && ahead->has(topic)) return;
  if (!admit(to, backlog, body.size())) return;
  pacer_.add(now, to, peer.reachable() ? peer.current : nullptr, topic, body);
  dial_if_due(now, to, peer);
}

bool Transport::needs_link(Address address, const Peer& peer) const {
  return !peer.waiting.empty() || (!peer.reachable() && pacer_.find(address) != nullptr);
}

void Transport::set_current(Address address, Peer& peer, Link* link) {
  peer.current = link;
  pacer_.move(address, link);
  if (needs_link(address, peer) || (link == nullptr && peer.standby.link())) tick_by(Time());
}

void Transport::promote_standby(Time now, Address address, Peer& peer) {
  Link& link = *peer.standby.link();
  peer.standby.forget(link);
  link.promote();
  set_current(address, peer, &link);
  send_waiting(now, peer);
}

void Transport::send_waiting(Time now, Peer& peer) {
  for (const std::string& body : std::exchange(peer.waiting, {})) peer.current->send(body, now);
  peer.waiting_bytes = 0;
}

void Transport::tend_standby(Time now, const Link& heard) {
  const Address address = heard.peer();
  Peer& peer = peers_.at(address);
  if (&heard == peer.standby.link()) {
    // The peer has given up the other link, and its reset may have been lost.
    if (peer.reachable() && peer.current->stalled()) peer.current->abort();
  } else if (&heard == peer.current && peer.dialing_standby == nullptr &&
             peer.standby.heard(now, heard, limits_.times) && !heard.muted()) {
    peer.dialing_standby =
        &links_.emplace_back(static_cast<Owner&>(*this), self_, address, limits_.times, now, true);
    peer.dialing_standby->dial(loop_, self_.address, false);
  }
}

void Transport::dial_if_stuck(Time now, Address address, Peer& peer) {
  if (peer.dialing != nullptr || now < peer.hold_until || !peer.reachable()) return;
  if (peer.current->stuck(now)) dial(now, address, peer);
}

void Transport::dial_if_due(Time now, Address address, Peer& peer) {
  if (peer.current == nullptr && peer.standby.link()) promote_standby(now, address, peer);
  if (peer.dialing != nullptr || !needs_link(address, peer)) return;
  if (now < peer.hold_until) return tick_by(peer.hold_until);
  dial(now, address, peer);
}

// Linux looks for a path's limit by itself only with net.ipv4.tcp_mtu_probing, which is mostly off.
// A narrow link that stalls too has another cause, so its successor is wide again.
void Transport::dial(Time now, Address address, Peer& peer) {
  const bool narrow = peer.reachable() && peer.current->may_be_too_wide();
  peer.dialing =
      &links_.emplace_back(static_cast<Owner&>(*this), self_, address, limits_.times, now);
  if (lacks_carrier(address)) return peer.dialing->end(Link::Ending::kRefused);
  peer.dialing->dial(loop_, self_.address, narrow);
}

void Transport::give_up_dial(Address address, Peer& peer) {
  peer.dialing = nullptr;
  peer.waiting.clear();
  peer.waiting_bytes = 0;
  if (peer.reachable()) return invite_if_too_wide(*peer.current);
  pacer_.drop(address);
  note_loss(address);
}

// A firewall keeps this end from opening a narrow link. A reset is the only word that can pass what
// the wide one holds, and makes the peer call.
void Transport::invite_if_too_wide(Link& link) {
  const Time now = current_time();
  if (!link.stuck(now) || !link.is_too_wide()) return;
  set_tcp_option(descriptor_of(listener_), TCP_MAXSEG, Link::kNarrowSegmentBytes);
  narrow_until_ = now + limits_.times.overdue;
  tick_by(narrow_until_);
  if (Link* standby = peers_.at(link.peer()).standby.link()) standby->abort();  // it is wide too
  link.abort();
}

void Transport::release_overdue(Peer& peer) {
  peer.overdue = nullptr;
  --overdue_dials_;
}

void Transport::path_works(Time now, Address address, Time asked) {
  const auto known = peers_.find(address);
  if (known == peers_.end()) return;
  Peer& peer = known->second;
  peer.takes_calls_until = now + kProbeRemembered;
  const Link* link = peer.dialing != nullptr ? peer.dialing : peer.current;
  // A dial that began after the probe has had no time to be answered.
  if (link != nullptr && (link->started() >= asked || !link->stalled())) return;
  if (link == nullptr && !needs_link(address, peer)) return;
  // An open link stays until the new one takes over, and may yet deliver what it holds.
  if (peer.dialing != nullptr) peer.dialing->end(Link::Ending::kIdle);
  dial(now, address, peer);
}

std::optional<Link::Ages> Transport::link_ages(Address peer) const {
  const auto known = peers_.find(peer);
  if (known == peers_.end() || !known->second.reachable()) return std::nullopt;
  Link::Ages ages = known->second.current->ages();
  if (const Link* standby = known->second.standby.link())
    ages.acknowledged = std::min(ages.acknowledged, standby->ages().acknowledged);
  return ages;
}

uint64_t Transport::count_retransmissions() const {
  uint64_t count = past_retransmissions_;
  for (const Link& link : links_) count += link.ended() ? 0 : link.retransmissions();
  return count;
}

void Transport::flush(Time now) {
  // Time for which this daemon did not run shows no link to be needless, and behind a firewall no
  // other might open.
  if (now - std::exchange(flushed_at_, now) > limits_.times.idle / 2) {
    for (Link& link : links_) link.count_idleness_from(now);
  }
  if (now >= next_tick_) tick(now);
  // By index, since follow_carrier() adds to the list.
  for (size_t place = 0; place < unflushed_.size(); ++place) {
    Link* link = unflushed_[place];
    // The carrier may have gone since the last poll, and one packet is enough to spoil a gateway.
    if (link->open() && !link->muted() && lacks_carrier(link->peer())) follow_carrier(now);
    link->flush();
    if (link->copy_deadline() != kNever) add_once(watched_, link);
  }
  unflushed_.clear();
  for (Link* link : watched_) link->send_copy(now);
  pacer_.flush(now);
  std::erase_if(watched_, [](const Link* link) { return link->copy_deadline() == kNever; });
  if (std::exchange(any_ended_, false)) links_.remove_if(std::mem_fn(&Link::ended));

  const std::vector<Address> lost = std::exchange(lost_, {});
  counters_.links_lost += lost.size();
  for (const Address peer : lost) receiver_.on_link_lost(now, peer);
}

Time Transport::deadline() const {
  Time earliest = std::min(next_tick_, pacer_.deadline());
  if (!links_.empty()) earliest = std::min(earliest, flushed_at_ + limits_.times.idle / 4);
  for (const Link* link : watched_) earliest = std::min(earliest, link->copy_deadline());
  return earliest;
}

void Transport::tick(Time now) {
  if (now >= narrow_until_) {
    set_tcp_option(descriptor_of(listener_), TCP_MAXSEG, 0);
    narrow_until_ = kNever;
  }
  if (now >= reroute_at_) follow_carrier(now);
  next_tick_ = std::min(narrow_until_, reroute_at_);
  for (Link& link : links_) {
    link.tick(now);
    tick_by(link.deadline());
  }
  for (auto& [address, peer] : peers_) {
    dial_if_due(now, address, peer);
    if (now < peer.assembly_until) {
      tick_by(peer.assembly_until);
    } else {
      peer.assembly = {};
    }
  }
  std::erase_if(peers_, [&](const auto& known) {
    const Peer& peer = known.second;
    return peer.links == 0 && !peer.dialing && !peer.overdue && !peer.dialing_standby &&
           !needs_link(known.first, peer) && now >= std::max(peer.hold_until, peer.assembly_until);
  });
}

bool Transport::drained() const {
  return pacer_.drained() && std::ranges::all_of(peers_, [](const auto& known) {
           const Peer& peer = known.second;
           return peer.waiting.empty() && (!peer.reachable() || peer.current->backlog_bytes() == 0);
         });
}

void Transport::note_loss(Address peer) { add_once(lost_, peer); }

// A neighbour in the tree that has long been without a standby is behind a firewall.
bool Transport::is_replaceable(Time now, const Link& link) const {
  if (!link.open()) return true;
  const Peer& peer = peers_.at(link.peer());
  if (&link != peer.current) return &link != peer.standby.link();
  return !peer.standby.is_missing() || now < peer.takes_calls_until;
}

// Whatever TCP repeats or acknowledges on a muted link puts that neighbour out of reach for a
// second. So links that are not quiet are given up, unless the settings make that second harmless.
void Transport::follow_carrier(Time now) {
  for (Link& link : links_) {
    if (link.ended() || link.peer() == Address()) continue;
    const bool lost = lacks_carrier(link.peer());
    if (lost) add_once(without_carrier_, link.peer());
    if (lost == link.muted()) continue;
    link.set_muted(now, lost);
    if (lost && !link.is_quiet() && is_replaceable(now, link) &&
        receiver_.ride_through() < 2 * kArpRetry && Carrier::loss_drops_neighbours()) {
      link.abort_silently();
    }
  }
  const bool returned =
      std::erase_if(without_carrier_, [&](Address peer) { return !lacks_carrier(peer); }) != 0;
  reroute_at_ = without_carrier_.empty() ? kNever : now + limits_.times.hold_down;
  tick_by(reroute_at_);
  if (returned) receiver_.on_carrier_returned();
}

// ---- Datagrams ----

void Transport::send_datagram(Address to, std::string_view packet) {
  if (send_packet(to, packet)) ++counters_.copies_sent;
}

// A bad one is only counted: anybody can send it, and so can a link that has just been replaced.
void Transport::receive_datagram(std::string_view packet) {
  using enum Channel::CopyFate;
  Channel::CopyFate fate = kRefused;
  if (const std::optional<Datagram> copy = Datagram::read(packet)) {
    const auto known = peers_.find(copy->claimed_sender());
    if (known != peers_.end() && known->second.reachable()) {
      fate = known->second.current->receive_copy(*copy);
    }
  }
  if (fate == kUsed) ++counters_.copies_used;
  if (fate == kRefused && !receiver_.on_packet(packet)) ++counters_.copies_refused;
}

// ---- Accepting ----

void Transport::answer() {
  Link& link = links_.emplace_back(static_cast<Owner&>(*this), self_, std::nullopt, limits_.times,
                                   current_time());
  ++strangers_;
  link.answer(&listener_->stream);
  if (strangers_ > limits_.strangers) evict_stranger();
}

// One that has sent no valid Hello goes: the oldest from the host that has most of them. So a flood
// from elsewhere takes no daemon's place, and a crowd of daemons can't undo each other's
// handshakes.
void Transport::evict_stranger() {
  std::unordered_map<uint32_t, std::pair<Link*, size_t>> by_host;
  std::pair<Link*, size_t> most;
  for (Link& link : links_) {
    if (!link.opening() || link.peer() != Address()) continue;
    auto& calls = by_host.try_emplace(link.caller(), &link, 0).first->second;
    if (++calls.second > most.second) most = calls;
  }
  if (most.first != nullptr) most.first->end(Link::Ending::kRefused);
}

// ---- News from links ----

// A lost packet calls for a new dial soon, and a far peer for a long wait. Nothing tells the two
// apart yet, so one dial waits on beside the new ones.
void Transport::on_overdue(Link& link) {
  Peer& peer = peers_.at(link.peer());
  if (link.is_standby() || peer.overdue != nullptr || overdue_dials_ >= limits_.overdue_dials) {
    return link.end(Link::Ending::kUnanswered);
  }
  peer.overdue = &link;
  ++overdue_dials_;
  give_up_dial(link.peer(), peer);
}

void Transport::on_established(Link& link) {
  Peer& peer = peers_[link.peer()];
  if (&link == peer.overdue) {
    release_overdue(peer);
    if (peer.dialing != nullptr) peer.dialing->end(Link::Ending::kIdle);
  } else if (link.dialed()) {
    (link.is_standby() ? peer.dialing_standby : peer.dialing) = nullptr;
  } else {
    --strangers_;
  }
  if (peer.links++ == 0) counters_.peak_peers = std::max(counters_.peak_peers, ++counters_.peers);
  peer.takes_calls_until = link.established() + kProbeRemembered;
  if (link.is_standby()) {
    if (!peer.standby.link() || supersedes(link, *peer.standby.link())) peer.standby.keep(link);
    return;
  }
  if (peer.overdue != nullptr) peer.overdue->end(Link::Ending::kIdle);
  // It would bring stale messages at TCP's next retry.
  if (peer.reachable() && peer.current->stuck(link.established())) peer.current->abort();
  if (!peer.reachable() || supersedes(link, *peer.current)) set_current(link.peer(), peer, &link);
  send_waiting(link.established(), peer);
}

// A peer that calls again has lost the old link, or has restarted. But if the two handshakes
// overlapped, both links work: each end then picks the same one, and the other goes idle.
bool Transport::supersedes(const Link& fresh, const Link& current) const {
  const bool simultaneous =
      fresh.dialed() != current.dialed() && fresh.started() <= current.established();
  return !simultaneous || fresh.dialed() == (self_.address < fresh.peer());
}

void Transport::on_message(Link& link, const Frame& frame, Time now) {
  if (frame.kind == FrameKind::kPiece) return assemble(now, link, frame.body);
  deliver(now, link.peer(), frame.body, frame.digest);
  tend_standby(now, link);
}

void Transport::assemble(Time now, Link& link, std::string_view body) {
  const Result<Piece> piece = Piece::read(body);
  if (!piece) return on_bad_input(link.peer(), piece.error());
  Peer& peer = peers_.at(link.peer());
  if (!peer.assembly.add(*piece)) return;
  peer.assembly_until = now + limits_.times.handshake;
  tick_by(peer.assembly_until);
  if (const std::optional<std::string> whole = peer.assembly.take()) {
    return deliver(now, link.peer(), *whole, {});
  }
  receiver_.on_arriving(now, link.peer(), piece->topic);
}

void Transport::deliver(Time now, Address from, std::string_view body, const Digest& digest) {
  ++counters_.messages_received;
  counters_.bytes_received += body.size();
  digest_ = digest;
  receiver_.on_message(now, from, body);
}

void Transport::on_leaving(Link& link) {
  Peer& peer = peers_.at(link.peer());
  peer.standby.forget(link);
  if (peer.current == &link) set_current(link.peer(), peer, nullptr);
}

void Transport::on_bad_input(Address from, const Error& error) {
  ++counters_.links_refused;
  receiver_.on_bad_input(from, error);
}

void Transport::on_ended(Link& link, Link::Ending ending) {
  any_ended_ = true;
  past_retransmissions_ += link.retransmissions();
  if (!link.authenticated() && !link.dialed()) {
    --strangers_;
    return;
  }
  Peer& peer = peers_.at(link.peer());
  if (link.authenticated()) {
    if (--peer.links == 0) --counters_.peers;
    on_leaving(link);
    if (ending == Link::Ending::kBroken && !link.is_standby()) note_loss(link.peer());
    return;
  }
  if (link.is_standby()) {
    peer.dialing_standby = nullptr;
    return;
  }
  if (&link == peer.overdue) return release_overdue(peer);
  peer.dialing = nullptr;
  if (ending == Link::Ending::kIdle) return;
  if (ending == Link::Ending::kRefused) peer.hold_until = current_time() + limits_.times.hold_down;
  give_up_dial(link.peer(), peer);
}

void Transport::on_changed(Link& link) {
  unflushed_.push_back(&link);
  tick_by(link.deadline());
}

}  // namespace pset
