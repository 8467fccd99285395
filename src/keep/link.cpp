#include "keep/link.hpp"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>

#include <array>
#include <cstring>

#include "base/address.hpp"
#include "base/duration.hpp"
#include "base/fixed.hpp"
#include "wire/sodium.hpp"

namespace pset::keep {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPatience = 10s;
constexpr std::chrono::milliseconds kWaitStep = 100ms;
// The most that copies add to the wait of a daemon's message at the slowest link on their way.
constexpr Duration kQueueTime = 2ms;
constexpr size_t kLeastWindowBytes = 32 << 10;
constexpr size_t kFirstBufferBytes = 4 << 10;

// A frame is a word, a tag and the encrypted body. The word has the body's length, and in its top
// bit the cipher.
constexpr size_t kWordBytes = sizeof(uint32_t);
constexpr size_t kHeaderBytes = kWordBytes + Cipher::kTagBytes;
constexpr uint32_t kChaChaBit = uint32_t{1} << 31;
constexpr size_t kMostBodyBytes = size_t{64} << 20;

Result<> set_up(std::optional<Cipher>& cipher, const Key& key, Cipher::Kind kind) {
  if (cipher) return {};
  return Cipher::make(key, kind).map([&](Cipher made) { cipher = std::move(made); });
}

Time now() { return std::chrono::time_point_cast<Duration>(Time::clock::now()); }

sockaddr_in socket_address(uint32_t ip, uint16_t port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(ip)}};
}

Result<Descriptor> socket_on(uint32_t ip, bool to_dial) {
  Descriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int late_port = to_dial;  // connect() can give one port to many destinations
  setsockopt(socket.get(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &late_port, sizeof late_port);
  const sockaddr_in own = socket_address(ip, 0);
  if (socket && bind(socket.get(), reinterpret_cast<const sockaddr*>(&own), sizeof own) == 0)
    return socket;
  return fail_errno("open a socket on " + ip_to_string(ip));
}

Nonce new_nonce() {
  start_sodium();
  Nonce nonce;
  randombytes_buf(nonce.data(), nonce.size());
  return nonce;
}

}  // namespace

Result<Listener> listen_on(uint32_t ip) {
  return socket_on(ip, false).and_then([&](Descriptor socket) -> Result<Listener> {
    sockaddr_in own{};
    socklen_t size = sizeof own;
    if (listen(socket.get(), SOMAXCONN) != 0 ||
        getsockname(socket.get(), reinterpret_cast<sockaddr*>(&own), &size) != 0) {
      return fail_errno("listen on " + ip_to_string(ip));
    }
    return Listener{std::move(socket), make_address(ip, ntohs(own.sin_port))};
  });
}

Descriptor accept_from(const Descriptor& listener) {
  return Descriptor(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
}

bool is_refusal(const Error& error) {
  return error.message.ends_with(std::make_error_code(std::errc::connection_refused).message());
}

Link::Link(const Identity& self, Descriptor socket, int stop, Handshake handshake)
    : self_(self),
      socket_(std::move(socket)),
      stop_(stop),
      handshake_(std::move(handshake)),
      buffer_(kFirstBufferBytes) {
  const int on = 1;
  setsockopt(socket_.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
}

Result<Link> Link::dial(const Identity& self, Address peer, int stop) {
  return socket_on(ip_of(self.address), true).and_then([&](Descriptor socket) -> Result<Link> {
    const sockaddr_in to = socket_address(ip_of(peer), port_of(peer));
    if (connect(socket.get(), reinterpret_cast<const sockaddr*>(&to), sizeof to) != 0 &&
        errno != EINPROGRESS) {
      return fail_errno("connect", PSET_UNREACHABLE);
    }
    std::string hello;
    Link link(self, std::move(socket), stop, Handshake::dial(self, peer, new_nonce(), hello));
    Result<bool> proven = link.write(hello).map([] { return false; });
    while (proven == false) proven = link.greet();
    return proven.map([&](bool /*yes*/) { return std::move(link); });
  });
}

Link Link::accept(const Identity& self, Descriptor socket, int stop) {
  return {self, std::move(socket), stop, Handshake::accept(self, new_nonce())};
}

Result<bool> Link::greet() {
  if (const Result<> more = read_more(kFirstBufferBytes); !more)
    return tl::unexpected(more.error());
  std::string output;
  const Result<std::optional<LinkKeys>> outcome = handshake_.receive(unread_, output);
  const Result<> written = write(output);
  if (!outcome) return tl::unexpected(outcome.error());
  if (const std::optional<LinkKeys>& keys = *outcome) keys_ = *keys;
  return written.map([&] { return outcome->has_value(); });
}

Result<> Link::send(std::string_view body) {
  waited_ = {};
  const Cipher::Kind kind = Cipher::fastest();
  if (Result<> ready = set_up(sending_, keys_.sending, kind); !ready) return ready;
  frame_.resize(kHeaderBytes + body.size());
  store_fixed(frame_.data(), static_cast<uint32_t>(body.size()) |
                                 (kind == Cipher::Kind::kChaChaPoly ? kChaChaBit : 0));
  if (!sending_ || !sending_->encrypt(body, &frame_[kHeaderBytes], &frame_[kWordBytes]))
    return fail(PSET_SYSTEM_ERROR, "OpenSSL can't encrypt");
  return write(frame_).map([&] { pace(body.size()); });
}

// TCP alone would fill the slowest link's queue, and a repair would wait behind that. So the send
// buffer, which bounds what is in flight, holds only what the link has lately carried in its least
// round trip and kQueueTime. The shares of all copies on a link add up to one such queue.
void Link::pace(size_t sent_bytes) {
  unpaced_bytes_ += sent_bytes;
  const Duration elapsed = now() - paced_;
  if (elapsed < 2 * kQueueTime) return;
  paced_ += elapsed;
  tcp_info facts{};
  socklen_t size = sizeof facts;
  getsockopt(socket_.get(), IPPROTO_TCP, TCP_INFO, &facts, &size);
  const size_t carried =
      std::exchange(unpaced_bytes_, 0) * (Duration(facts.tcpi_min_rtt) + kQueueTime) / elapsed;
  // With fewer segments in flight, the receiver would delay its acknowledgements.
  const size_t window = std::max({carried, kLeastWindowBytes, size_t{4} * facts.tcpi_snd_mss});
  const int half = static_cast<int>(std::min<size_t>(window, INT32_MAX) / 2);  // Linux doubles it
  setsockopt(socket_.get(), SOL_SOCKET, SO_SNDBUF, &half, sizeof half);
}

Result<std::string_view> Link::receive() {
  waited_ = {};
  while (true) {
    const uint32_t word = unread_.size() < kWordBytes ? 0 : load_fixed<uint32_t>(unread_);
    const size_t size = word & ~kChaChaBit;
    if (size > kMostBodyBytes) return fail(PSET_UNREACHABLE, "a frame is too long");
    if (unread_.size() >= kHeaderBytes + size) {
      return open_frame(
          size, (word & kChaChaBit) != 0 ? Cipher::Kind::kChaChaPoly : Cipher::Kind::kAesGcm);
    }
    // Whatever is read beyond this frame must be moved later, so that is kept small.
    if (const Result<> more = read_more(size + kFirstBufferBytes); !more)
      return tl::unexpected(more.error());
  }
}

Result<std::string_view> Link::open_frame(size_t size, Cipher::Kind kind) {
  char* frame = &buffer_[unread_.data() - buffer_.data()];
  const std::string_view body = unread_.substr(kHeaderBytes, size);
  unread_.remove_prefix(kHeaderBytes + size);
  return set_up(receiving_, keys_.receiving, kind).and_then([&]() -> Result<std::string_view> {
    if (receiving_ && receiving_->decrypt(body, frame + kHeaderBytes, frame + kWordBytes))
      return body;
    return fail(PSET_UNREACHABLE, "a frame has a wrong tag");
  });
}

Result<> Link::write(std::string_view bytes) {
  while (!bytes.empty()) {
    if (Result<> ready = await(POLLOUT); !ready) return ready;
    const ssize_t count = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (count < 0 && errno != EAGAIN) return fail_errno("send", PSET_UNREACHABLE);
    bytes.remove_prefix(std::max<ssize_t>(count, 0));
  }
  return {};
}

// `most_bytes` counts those that are unread too, and must be more than these.
Result<> Link::read_more(size_t most_bytes) {
  if (Result<> ready = await(POLLIN); !ready) return ready;
  const size_t held = unread_.size();
  if (held > 0) std::memmove(buffer_.data(), unread_.data(), held);
  if (buffer_.size() < most_bytes) buffer_.resize(most_bytes);
  const ssize_t count = ::read(socket_.get(), &buffer_[held], most_bytes - held);
  unread_ = {buffer_.data(), held + std::max<ssize_t>(count, 0)};
  if (count == 0) return fail(PSET_UNREACHABLE, "it has hung up");
  return count > 0 || errno == EAGAIN ? Result<>() : fail_errno("receive", PSET_UNREACHABLE);
}

Result<> Link::await(int16_t events) {
  while (waited_ < kPatience) {
    std::array watched{pollfd{stop_, POLLIN}, pollfd{socket_.get(), events}};
    const Time before = now();
    poll(watched.data(), watched.size(), kWaitStep.count());
    // Time in which the job was suspended counts against nobody.
    waited_ += std::min<Duration>(now() - before, kWaitStep);
    if (watched[0].revents != 0) return fail(PSET_SUPERSEDED, "the world is over");
    if (watched[1].revents != 0) return {};
  }
  return fail(PSET_TIMED_OUT, "it has not answered for {}", format_duration(kPatience));
}

}  // namespace pset::keep
