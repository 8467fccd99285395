#include "wire/link.hpp"

#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <utility>

#include "wire/sodium.hpp"

#include "base/address.hpp"

#include "base/px.hpp"
namespace pset {
namespace {

// An empty frame says that its sender will send no more on this link. An empty piece is a nudge.
constexpr std::string_view kGoodbye;
// Two of TCP's retries take longer.
constexpr Duration kLeastStuck = std::chrono::milliseconds(400);
// At 20% loss, a packet and so many retries are lost once in 600 times.
constexpr int kRetriesOnANarrowPath = 3;
// TCP_RTO_MAX_MS, from Linux 6.15 on, and the least that it accepts.
constexpr int kLongestRetryOption = 44;
constexpr int kLongestRetryMs = 1000;
constexpr Duration kSurveyInterval = std::chrono::seconds(1);
// In a row. An outage that is ridden out spoils two at most.
constexpr int kSurveysOfHeavyLoss = 3;

tcp_info facts_of(int socket) {
  tcp_info facts{};
  socklen_t size = sizeof facts;
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &facts, &size);
  return facts;
}

int unacknowledged_on(int socket) {
  int bytes = 0;
  ::ioctl(socket, SIOCOUTQ, &bytes);
  return bytes;
}

Nonce fresh_nonce() {
  Nonce nonce;
  randombytes_buf(nonce.data(), nonce.size());
  return nonce;
}

}  // namespace

Link::Link(Owner& owner, const Identity& self, std::optional<Address> peer, const LinkTimes& times,
           Time now, bool standby)
    : owner_(owner),
      times_(times),
      channel_(self, peer, fresh_nonce(), standby),
      dialed_(peer.has_value()),
      started_(now),
      active_(now) {}

void Link::dial(uv_loop_t* loop, Address self, bool narrow) {
  if (connect(loop, self, peer(), narrow ? kNarrowSegmentBytes : 0) != 0)
    return end(Ending::kRefused);
  owner_.on_changed(*this);
}

void Link::answer(uv_stream_t* listener) {
  if (accept(listener) != 0) return end(Ending::kRefused);
  caller_ = ip_of(remote());
  begin_handshake();
}

void Link::on_connected() {
  active_ = current_time();
  begin_handshake();
}

void Link::begin_handshake() {
  phase_ = Phase::kHandshaking;
  set_tcp_option(descriptor(), TCP_NODELAY, 1);
  set_tcp_option(descriptor(), TCP_THIN_LINEAR_TIMEOUTS, 1);
  set_tcp_option(descriptor(), kLongestRetryOption, kLongestRetryMs);
  set_tcp_option(descriptor(), TCP_USER_TIMEOUT,
                 times_.unacknowledged / std::chrono::milliseconds(1));
  owner_.on_changed(*this);
}

void Link::on_bytes(std::string_view bytes) {
  heard_at_all_ = heard_ = active_ = current_time();
  const bool handshaking = opening();
  const Result<> received = channel_.receive(bytes, *this);
  if (ended()) return;
  if (!received) return reject(received.error());
  if (handshaking) owner_.on_changed(*this);
  // A reply brings the acknowledgement, and ending the watch now saves a wake-up.
  if (copy_deadline() != kNever) {
    copier_.note_unacknowledged(unwritten_bytes() + unacknowledged_on(descriptor()));
  }
}

// `heard_` stays, since it tells whether TCP gets through.
Channel::CopyFate Link::receive_copy(const Datagram& copy) {
  int unread = 0;
  ::ioctl(descriptor(), SIOCINQ, &unread);
  const Time active_before = std::exchange(active_, current_time());
  const Result<Channel::CopyFate> fate = channel_.receive(copy, unread, *this);
  if (!fate) {
    if (!ended()) reject(fate.error());
    return Channel::CopyFate::kRefused;
  }
  // A forged or replayed datagram must not keep an idle link open.
  if (*fate == Channel::CopyFate::kUsed) {
    heard_at_all_ = active_;
  } else {
    active_ = active_before;
  }
  return *fate;
}

void Link::reject(const Error& error) {
  owner_.on_bad_input(peer() != Address() ? peer() : remote(), error);
  flush();
  end(authenticated() ? Ending::kBroken : Ending::kRefused);
}

void Link::on_established() {
  phase_ = Phase::kOpen;
  established_ = active_;
  owner_.on_established(*this);
}

void Link::on_frame(const Frame& frame) {
  if (ended()) return;
  if (frame.kind == FrameKind::kWatchedAfterLoss) owner_.losses().note_report(active_);
  if (frame.kind >= FrameKind::kWatched && !std::exchange(owes_acknowledgement_, true)) {
    owner_.on_changed(*this);
  }
  if (frame.body != kGoodbye) return owner_.on_message(*this, frame, active_);
  if (frame.kind == FrameKind::kPiece) return;
  // The peer reads until this end closes, so what the socket has taken will still arrive.
  flush();
  end(unwritten_bytes() == 0 ? Ending::kIdle : Ending::kBroken);
}

void Link::on_error(int error) {
  if (phase_ == Phase::kLeaving) return end(Ending::kIdle);
  if (authenticated()) return end(Ending::kBroken);
  end(error == UV_ETIMEDOUT ? Ending::kUnanswered : Ending::kRefused);
}

void Link::send(std::string_view body, Time now, Haste haste) {
  const bool had_output = !channel_.output().empty();
  if (now >= survey_at_ && !px(8)) survey_path(now);
  if (owner_.losses().wait_for(now, haste)) haste_ = std::max(haste_, haste);
  channel_.send(body, owner_.losses().kind_for(now, haste));
  active_ = now;
  if (!had_output) owner_.on_changed(*this);
}

void Link::send(const FileMessage& message, Time now) {
  PSET_ASSERT(!muted());
  channel_.send_header(message.size(), message.digest);
  channel_.output() += message.head;
  copier_.wrote_unseen(channel_.output().size() + message.rest.size);
  wrote_long_ = true;
  active_ = now;
  if (const int error = write(channel_.output(), message.rest); error != 0) on_error(error);
}

void Link::send(const Piece& piece, Time now) {
  std::string body;
  piece.append_to(body);
  channel_.send(body, FrameKind::kPiece);
  active_ = now;
  flush();
}

void Link::nudge(Time now) {
  channel_.send({}, FrameKind::kPiece);
  active_ = now;
  owner_.on_changed(*this);
}

void Link::acknowledge_at_once() { set_tcp_option(descriptor(), TCP_QUICKACK, 1); }

void Link::promote() {
  promoted_ = true;
  owner_.on_changed(*this);
}

void Link::flush() {
  if (phase_ == Phase::kConnecting || ended() || muted()) return;
  const bool owed = std::exchange(owes_acknowledgement_, false);
  if (channel_.output().empty()) {
    // With no reply to carry the acknowledgement, TCP would put it off for 40 ms.
    if (owed) set_tcp_option(descriptor(), TCP_QUICKACK, 1);
    return;
  }
  wrote_long_ |= channel_.output().size() > kNarrowSegmentBytes;
  copier_.wrote(channel_.output());
  if (const int error = write(channel_.output()); error != 0) return on_error(error);
  if (haste_ != Haste::kNone) watch_output(current_time());
}

void Link::watch_output(Time now) {
  const Haste haste = std::exchange(haste_, Haste::kNone);
  if (const std::optional<Duration> wait = owner_.losses().wait_for(now, haste)) {
    copier_.watch(now, *wait + path_.round_trip * 5 / 4, haste);
  }
}

void Link::survey_path(Time now) {
  survey_at_ = now + kSurveyInterval;
  const PathFacts before = std::exchange(path_, path_facts_of(descriptor()));
  if (path_.lost_packets > before.lost_packets) owner_.losses().note_loss(now);
  const bool lossy = now < heard_at_all_ + kSurveyInterval && path_.lost_many_since(before);
  lossy_surveys_ = lossy ? std::min(lossy_surveys_ + 1, kSurveysOfHeavyLoss) : 0;
  if (lossy_surveys_ == kSurveysOfHeavyLoss) owner_.losses().note_heavy_loss(now);
}

void Link::send_copy(Time now) {
  if (now < copy_deadline()) return;
  copier_.note_unacknowledged(unwritten_bytes() + unacknowledged_on(descriptor()));
  if (now < copy_deadline()) return;
  // Once TCP's retry has failed the path is cut, and the detector times the cut's end by TCP.
  // Copies for a dead neighbour would also wait for its address, and fill the one UDP socket.
  // But under heavy loss retries fail all the time, so there it takes the peer's silence too.
  const bool heavy = owner_.losses().is_heavy(now) && !path_.has_queue();
  const bool only_lossy = heavy && now < heard_at_all_ + kLeastStuck / 2;
  if (muted() || (!only_lossy && stalled())) return copier_.give_up();
  const std::optional<LinkSlice> due =
      copier_.take(now, heavy ? Copier::kBudgetsUnderHeavyLoss : 1);
  // A packet in this node's own queue is not lost, and a copy would only lengthen that queue.
  if (!due || outflow().queued > 0) return;
  for (size_t at = 0; at < due->bytes.size(); at += Datagram::kMaxSliceBytes) {
    const LinkSlice part{due->offset + at, due->bytes.substr(at, Datagram::kMaxSliceBytes)};
    owner_.send_datagram(peer(), channel_.seal(part));
  }
}

bool Link::stalled() const {
  return phase_ == Phase::kConnecting || facts_of(descriptor()).tcpi_retransmits > 0;
}

bool Link::is_quiet() const {
  if (!open() || unacknowledged_on(descriptor()) > 0) return false;
  const tcp_info facts = facts_of(descriptor());
  const std::chrono::microseconds delay_of_acknowledgement(facts.tcpi_ato);
  return std::chrono::milliseconds(facts.tcpi_last_data_recv) > 2 * delay_of_acknowledgement;
}

// On a path that loses only long packets, the peer is still heard.
bool Link::stuck(Time now) {
  const bool silent = now >= heard_ + kLeastStuck;
  const int retries = silent || holds_long_packets() ? facts_of(descriptor()).tcpi_retransmits : 0;
  excused_retries_ = silent ? retries : std::min(excused_retries_, retries);
  return retries > 1;
}

bool Link::may_be_too_wide() {
  return holds_long_packets() && stalled() &&
         facts_of(descriptor()).tcpi_snd_mss > kNarrowSegmentBytes;
}

bool Link::is_too_wide() {
  return may_be_too_wide() &&
         facts_of(descriptor()).tcpi_retransmits > excused_retries_ + kRetriesOnANarrowPath;
}

bool Link::holds_long_packets() {
  wrote_long_ = wrote_long_ && unacknowledged_on(descriptor()) > kNarrowSegmentBytes;
  return wrote_long_;
}

Link::Ages Link::ages() const {
  const tcp_info facts = facts_of(descriptor());
  return {std::chrono::milliseconds(facts.tcpi_last_ack_recv),
          std::chrono::milliseconds(facts.tcpi_last_data_sent),
          std::chrono::microseconds(facts.tcpi_rtt)};
}

uint32_t Link::retransmissions() const {
  return closed() ? final_retransmissions_ : facts_of(descriptor()).tcpi_total_retrans;
}

Link::Outflow Link::outflow() const {
  const int unacknowledged = unacknowledged_on(descriptor());
  int unsent = 0;
  std::array<uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof memory;
  ::ioctl(descriptor(), SIOCOUTQNSD, &unsent);
  ::getsockopt(descriptor(), SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
  return {backlog_bytes() + unacknowledged, backlog_bytes() + unsent, memory[SK_MEMINFO_WMEM_ALLOC],
          2 * size_t{facts_of(descriptor()).tcpi_snd_mss}};
}

Time Link::deadline() const {
  if (muted() && !ended()) return muted_until_;
  switch (phase_) {
    case Phase::kConnecting:
      return started_ + times_.connect + (overdue_ ? times_.overdue : Duration());
    case Phase::kHandshaking:
      return std::min(started_ + times_.handshake, dialed_ ? active_ + times_.nudge : kNever);
    case Phase::kOpen:
      // A standby gets no nudges while the peer is paused, and must outlast that.
      return std::max(active_, counted_from_) +
             (is_standby() ? times_.unacknowledged : times_.idle);
    case Phase::kLeaving:
      return active_ + times_.handshake;
    case Phase::kEnded:
      break;
  }
  return kNever;
}

void Link::tick(Time now) {
  if (now < deadline()) return;
  if (muted()) return abort();
  if (phase_ == Phase::kOpen) {
    phase_ = Phase::kLeaving;
    send(kGoodbye, now);
    owner_.on_leaving(*this);
  } else if (phase_ == Phase::kHandshaking && now < started_ + times_.handshake) {
    Handshake::nudge(channel_.output());
    active_ = now;
    owner_.on_changed(*this);
  } else if (phase_ == Phase::kConnecting && !std::exchange(overdue_, true)) {
    owner_.on_overdue(*this);
  } else {
    end(phase_ == Phase::kLeaving ? Ending::kIdle : Ending::kUnanswered);
  }
}

void Link::abort() {
  reset_on_close();
  end(Ending::kBroken);
}

// TCP's own retries and acknowledgements would still ask for the next hop. SO_DONTROUTE stops those
// that go by a gateway, whose one neighbour entry serves every peer.
void Link::set_muted(Time now, bool muted) {
  muted_until_ = muted ? now + times_.unacknowledged : kNever;
  const int on = muted ? 1 : 0;
  ::setsockopt(descriptor(), SOL_SOCKET, SO_DONTROUTE, &on, sizeof on);
  owner_.on_changed(*this);
}

// The reset goes to lo, and no further.
void Link::abort_silently() {
  if (::setsockopt(descriptor(), SOL_SOCKET, SO_BINDTODEVICE, "lo", sizeof "lo") == 0) abort();
}

void Link::end(Ending ending) {
  if (ended()) return;
  phase_ = Phase::kEnded;
  final_retransmissions_ = retransmissions();
  close();
  owner_.on_ended(*this, ending);
}

}  // namespace pset
