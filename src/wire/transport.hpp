// Messages between daemons, addressed by where the peer listens. A link is opened by the first
// send, carries both directions, and is closed when it has been idle. Messages can be lost.
#pragma once

#include <list>
#include <unordered_map>
#include <vector>

#include "wire/carrier.hpp"
#include "wire/counters.hpp"
#include "wire/datagram_port.hpp"
#include "wire/pacer.hpp"
#include "wire/standby.hpp"

namespace pset {

struct TransportLimits {
  LinkTimes times;
  size_t backlog_bytes = size_t{4} << 20;  // for one peer; messages that find more are dropped
  size_t strangers = 512;                  // accepted connections that have proved nothing yet
  size_t overdue_dials = 16;               // that are kept, each to another peer
};

class Transport final : private Link::Owner {
 public:
  // It may call send(), withdraw(), keep_standby() and digest(), but no other method.
  class Receiver {
   public:
    virtual ~Receiver() = default;
    // `body` is valid during the call.
    virtual void on_message(Time now, Address from, std::string_view body) = 0;
    // Part of a message from send_freight() has come, and the rest has not.
    virtual void on_arriving(Time /*now*/, Address /*from*/, uint64_t /*topic*/) {}
    // A link broke or could not be made, or a message was dropped. Called from flush().
    virtual void on_link_lost(Time now, Address peer) = 0;
    // Links that had lost their carrier have it again.
    virtual void on_carrier_returned() {}
    // A packet on the UDP port that no link takes. False if it is of no other use either.
    [[nodiscard]] virtual bool on_packet(std::string_view /*packet*/) { return false; }
    // The shortest rest between two outages that are each ridden out.
    [[nodiscard]] virtual Duration ride_through() const { return Duration::max(); }
    virtual void on_bad_input(Address from, const Error& error) = 0;
  };

  // It listens from now on, and accepts once the loop runs. `receiver` and `counters` must outlive
  // the transport.
  [[nodiscard]] static Result<std::unique_ptr<Transport>> open(uv_loop_t* loop,
                                                               const Identity& self,
                                                               Receiver& receiver,
                                                               TransportCounters& counters,
                                                               const TransportLimits& limits = {});
  ~Transport() override;

  // Only queues the message, which must have from 1 to kMaxFrameBytes bytes.
  void send(Time now, Address to, std::string_view body, Haste haste = Haste::kNone);
  // The same, but on an open link it goes out at once, and the file's bytes are not read.
  void send(Time now, Address to, const FileMessage& message);
  // For a message that may be long: up to kMaxFreightBytes. Those of send() can overtake it, but no
  // other freight. A long one is dropped if one with the same topic is still on its way there.
  // `haste` counts only for a short one that need not wait.
  void send_freight(Time now, Address to, uint64_t topic, std::string_view body,
                    Haste haste = Haste::kNone);
  // Freight with topics from `first` through `last` is needless, and is dropped unless it has
  // begun.
  void withdraw(Address to, uint64_t first, uint64_t last) { pacer_.withdraw(to, first, last); }
  [[nodiscard]] const Digester& digester() const { return digester_; }
  // Of the message that on_message() is being given, unless that was freight.
  [[nodiscard]] const Digest& digest() const { return digest_; }
  // The peer's kernel has answered a probe that was sent at `asked`. So a cut is over, and a link
  // or a dial that it has stalled is not worth waiting for.
  void path_works(Time now, Address peer, Time asked);
  // For as long as there is a link to that peer, there is to be a Standby too.
  void keep_standby(Address peer) { peers_[peer].standby.want(); }
  // As Standby's nudge() and silence().
  void nudge_standby(Time now, Address peer) { peers_[peer].standby.nudge(now); }
  [[nodiscard]] Duration standby_silence(Time now, Address peer) {
    return peers_[peer].standby.silence(now);
  }
  // Nothing at all must be sent to such a peer: see Carrier.
  [[nodiscard]] bool lacks_carrier(Address peer) const { return carrier_.is_lost_towards(peer); }
  // Sends from the UDP port, outside any link. False if the packet was dropped here.
  bool send_packet(Address to, std::string_view packet) {
    return !lacks_carrier(to) && datagrams_.send(to, packet);
  }
  // Nothing without an open link.
  [[nodiscard]] std::optional<Link::Ages> link_ages(Address peer) const;
  // The segments that TCP has sent again, on all links so far. It asks the kernel about each link.
  [[nodiscard]] uint64_t count_retransmissions() const;
  // Runs timers, writes once to each link that has output, and reports losses. Call it before each
  // poll, and no later than deadline().
  void flush(Time now);
  [[nodiscard]] Time deadline() const;
  // See LossMemory.
  void note_beat_time(Duration time) { losses_.note_beat_time(time); }
  // libuv's error if there is no UDP port, and 0 otherwise. Links work without one.
  [[nodiscard]] int datagram_error() const { return datagrams_.error(); }
  // Whether all that was sent has been handed to the kernel, or given up.
  [[nodiscard]] bool drained() const;

 private:
  struct Peer {
    Link* current = nullptr;  // for sending; a simultaneous open leaves a second link
    Link* dialing = nullptr;
    Link* overdue = nullptr;  // an earlier dial
    Link* dialing_standby = nullptr;
    Standby standby;
    uint32_t links = 0;                // established ones
    std::vector<std::string> waiting;  // for a link, or for one in place of a stuck one
    size_t waiting_bytes = 0;
    Time hold_until;
    Time takes_calls_until;  // a probe or a link has lately got through, so no firewall bars one
    Assembly assembly;
    Time assembly_until;  // it outlives a link, for the next one's sake

    [[nodiscard]] bool reachable() const { return current != nullptr && current->open(); }
  };

  Transport(uv_loop_t* loop, const Identity& self, Receiver& receiver, TransportCounters& counters,
            const TransportLimits& limits);

  void on_overdue(Link& link) override;
  void on_established(Link& link) override;
  void on_message(Link& link, const Frame& frame, Time now) override;
  void on_bad_input(Address from, const Error& error) override;
  void on_leaving(Link& link) override;
  void on_ended(Link& link, Link::Ending ending) override;
  void on_changed(Link& link) override;
  void send_datagram(Address to, std::string_view packet) override;
  LossMemory& losses() override { return losses_; }

  [[nodiscard]] bool admit(Address to, const Peer& peer, size_t size);
  [[nodiscard]] bool admit(Address to, size_t backlog, size_t size);
  [[nodiscard]] bool needs_link(Address address, const Peer& peer) const;
  void set_current(Address address, Peer& peer, Link* link);
  void promote_standby(Time now, Address address, Peer& peer);
  static void send_waiting(Time now, Peer& peer);
  void tend_standby(Time now, const Link& heard);
  void assemble(Time now, Link& link, std::string_view body);
  void deliver(Time now, Address from, std::string_view body, const Digest& digest);
  void receive_datagram(std::string_view packet);
  void answer();
  void evict_stranger();
  void dial_if_stuck(Time now, Address address, Peer& peer);
  void dial_if_due(Time now, Address address, Peer& peer);
  void dial(Time now, Address address, Peer& peer);
  void give_up_dial(Address address, Peer& peer);
  void invite_if_too_wide(Link& link);
  void release_overdue(Peer& peer);
  [[nodiscard]] bool supersedes(const Link& fresh, const Link& current) const;
  [[nodiscard]] bool is_replaceable(Time now, const Link& link) const;
  void follow_carrier(Time now);
  void note_loss(Address peer);
  void tick(Time now);
  void tick_by(Time time) { next_tick_ = std::min(next_tick_, time); }

  uv_loop_t* loop_;
  Identity self_;
  Digester digester_{self_.key};
  Digest digest_{};
  Receiver& receiver_;
  TransportCounters& counters_;
  TransportLimits limits_;
  Carrier carrier_{loop_, self_.address, [this] { follow_carrier(current_time()); }};
  Handle listener_;
  std::list<Link> links_;  // oldest first
  std::unordered_map<Address, Peer> peers_;
  Pacer pacer_;
  std::vector<Link*> unflushed_;
  std::vector<Link*> watched_;  // have a copy_deadline()
  LossMemory losses_;
  DatagramPort datagrams_{loop_, self_.address,
                          std::bind_front(&Transport::receive_datagram, this)};
  std::vector<Address> lost_;
  std::vector<Address> without_carrier_;  // peers, whose links may have been given up
  size_t strangers_ = 0;
  size_t overdue_dials_ = 0;
  uint64_t past_retransmissions_ = 0;  // on links that have ended
  bool any_ended_ = false;
  Time flushed_at_ = current_time();
  Time next_tick_ = kNever;
  Time reroute_at_ = kNever;    // muted links may have been given another route by then
  Time narrow_until_ = kNever;  // links that are accepted meanwhile are narrow
};

}  // namespace pset
