// One TCP connection between two daemons, with its own time limits.
#pragma once

#include "wire/channel.hpp"
#include "wire/copier.hpp"
#include "wire/freight.hpp"
#include "wire/path_facts.hpp"
#include "wire/stream.hpp"

namespace pset {

struct LinkTimes {
  // Shorter than TCP's first retry of a SYN, which comes after 1 s and then ever later.
  Duration connect = std::chrono::milliseconds(400);
  // For so much longer an overdue dial may yet be answered, by a peer that is far away.
  Duration overdue = std::chrono::seconds(2);
  // Long, since it waits for the peer's process and not only for its kernel.
  Duration handshake = std::chrono::seconds(10);
  Duration nudge = std::chrono::milliseconds(200);
  // Long, since a firewall may let no other link open. One is tried as soon as this one is stuck.
  Duration unacknowledged = std::chrono::seconds(10);
  Duration idle = std::chrono::seconds(3);
  Duration hold_down = std::chrono::milliseconds(50);  // between dials of a peer that refuses
  // The end that accepted a link leaves the other so long to dial its standby.
  Duration standby_dial = std::chrono::milliseconds(150);
  Duration standby_nudge = std::chrono::milliseconds(1500);
};

// A message that ends in a file's bytes. The digest is of both parts together.
struct FileMessage {
  std::string_view head;
  FileRange rest;
  Digest digest;
  [[nodiscard]] size_t size() const { return head.size() + rest.size; }
};

class Link final : private Stream, private Channel::Listener {
 public:
  // TCP's default, for packets of 576 bytes.
  static constexpr int kNarrowSegmentBytes = 536;

  enum class Ending : uint8_t {
    kIdle,        // by agreement, or for a new dial; nothing was lost
    kBroken,      // after it was established
    kUnanswered,  // a time limit passed before that
    kRefused      // the peer, or its kernel, turned it down
  };

  // Where the bytes are that it has been given.
  struct Outflow {
    size_t unacknowledged = 0;  // all that the peer's kernel may lack
    size_t unsent = 0;          // of those, what TCP has yet to send
    size_t queued = 0;          // what it has sent, and is still in this node's own queue
    size_t delayable = 0;       // so much may have arrived, and yet wait to be acknowledged
  };

  // How long ago the peer's kernel last acknowledged anything, and TCP last sent or resent data.
  struct Ages {
    Duration acknowledged{};
    Duration sent{};
    Duration round_trip{};  // as TCP has measured it
  };

  // It may be called from any of the link's methods, and must not destroy the link there.
  class Owner {
   public:
    virtual ~Owner() = default;
    // A dial has had no answer in the usual time. It goes on, unless it is ended now.
    virtual void on_overdue(Link& link) = 0;
    virtual void on_established(Link& link) = 0;
    virtual void on_message(Link& link, const Frame& frame, Time now) = 0;
    // Garbage or a wrong key. on_ended() follows.
    virtual void on_bad_input(Address from, const Error& error) = 0;
    // It is no longer open, but may still bring messages.
    virtual void on_leaving(Link& link) = 0;
    virtual void on_ended(Link& link, Ending ending) = 0;
    // The link has output to flush, or an earlier deadline.
    virtual void on_changed(Link& link) = 0;
    virtual void send_datagram(Address to, std::string_view packet) = 0;
    // One for all of its links.
    [[nodiscard]] virtual LossMemory& losses() = 0;
  };

  // To be followed by dial() if there is a `peer`, and otherwise by answer().
  Link(Owner& owner, const Identity& self, std::optional<Address> peer, const LinkTimes& times,
       Time now, bool standby = false);
  // A `narrow` link has only packets that every path must carry.
  void dial(uv_loop_t* loop, Address self, bool narrow);
  void answer(uv_stream_t* listener);

  // While open(). An empty body is reserved.
  void send(std::string_view body, Time now, Haste haste = Haste::kNone);
  // These two flush too.
  void send(const FileMessage& message, Time now);
  void send(const Piece& piece, Time now);
  // Sends a frame that the peer ignores, and its kernel acknowledges.
  void nudge(Time now);
  // Until this end next answers a message, its kernel delays no acknowledgement.
  void acknowledge_at_once();
  // A standby becomes a link like any other.
  void promote();
  void flush();
  // Call it no later than deadline().
  void tick(Time now);
  void count_idleness_from(Time now) { counted_from_ = now; }
  // Call it no later than copy_deadline(), which only flush() brings forward.
  void send_copy(Time now);
  // While open().
  [[nodiscard]] Channel::CopyFate receive_copy(const Datagram& copy);
  void end(Ending ending);
  // What it holds is never delivered.
  void abort();
  // While it has no carrier a link is muted: it keeps its output, and ends if that lasts too long.
  void set_muted(Time now, bool muted);
  // Aborts it without a packet, so that TCP has nothing left to repeat or to acknowledge. Before
  // Linux 5.7 that needs a privilege, and the link stays.
  void abort_silently();

  [[nodiscard]] Time deadline() const;
  [[nodiscard]] Time copy_deadline() const { return open() ? copier_.deadline() : kNever; }
  [[nodiscard]] Address peer() const { return channel_.peer(); }
  // The IP address of one that was accepted.
  [[nodiscard]] uint32_t caller() const { return caller_; }
  [[nodiscard]] bool dialed() const { return dialed_; }
  [[nodiscard]] bool is_standby() const { return channel_.standby() && !promoted_; }
  [[nodiscard]] bool opening() const { return phase_ <= Phase::kHandshaking; }
  [[nodiscard]] bool open() const { return phase_ == Phase::kOpen; }
  [[nodiscard]] bool muted() const { return muted_until_ != kNever; }
  [[nodiscard]] bool ended() const { return phase_ == Phase::kEnded; }
  [[nodiscard]] bool authenticated() const { return channel_.established(); }
  // It waits for the peer's kernel: for a connection, or for TCP's next retry after one that
  // failed.
  [[nodiscard]] bool stalled() const;
  // TCP has nothing to repeat or to acknowledge.
  [[nodiscard]] bool is_quiet() const;
  // TCP has tried twice in vain, and would wait ever longer.
  [[nodiscard]] bool stuck(Time now);
  // It is stalled, and a path that loses long packets would explain that.
  [[nodiscard]] bool may_be_too_wide();
  // It has stayed so through several retries while the peer was heard, so no cut explains it.
  [[nodiscard]] bool is_too_wide();
  [[nodiscard]] Ages ages() const;
  // The segments that TCP has sent again.
  [[nodiscard]] uint32_t retransmissions() const;
  [[nodiscard]] Outflow outflow() const;
  [[nodiscard]] Time started() const { return started_; }
  [[nodiscard]] Time established() const { return established_; }
  [[nodiscard]] Time active() const { return active_; }
  [[nodiscard]] size_t backlog_bytes() const {
    return channel_.output().size() + unwritten_bytes();
  }

 private:
  enum class Phase : uint8_t { kConnecting, kHandshaking, kOpen, kLeaving, kEnded };

  void on_connected() override;
  void on_bytes(std::string_view bytes) override;
  void on_error(int error) override;
  void on_established() override;
  void on_frame(const Frame& frame) override;

  void begin_handshake();
  void reject(const Error& error);
  void watch_output(Time now);
  void survey_path(Time now);
  [[nodiscard]] bool holds_long_packets();

  Owner& owner_;
  const LinkTimes& times_;
  Channel channel_;
  Copier copier_;
  Haste haste_ = Haste::kNone;  // the greatest in the channel's output
  bool owes_acknowledgement_ = false;
  PathFacts path_;
  Time survey_at_{};
  int lossy_surveys_ = 0;  // in a row
  Phase phase_ = Phase::kConnecting;
  uint32_t caller_ = 0;
  bool dialed_;
  bool promoted_ = false;
  bool overdue_ = false;
  bool wrote_long_ = false;  // since it was last seen to hold little
  int excused_retries_ = 0;  // of this stall, by when the peer was last found silent
  uint32_t final_retransmissions_ = 0;
  Time started_;
  Time established_;
  Time heard_{};
  Time heard_at_all_{};  // by TCP or in a copy
  Time counted_from_{};
  Time muted_until_ = kNever;
  Time active_;  // the last traffic
};

}  // namespace pset
