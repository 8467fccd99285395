#include "wire/held_connection.hpp"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <utility>

#include "wire/socket_address.hpp"

namespace pset {
namespace {

// A lost peer never closes its connection, so the oldest makes way. A live one opens another.
constexpr size_t kMostAccepted = 64;
// An acknowledgement that is noticed later than this may be from before the present silence.
constexpr Duration kAnswerLasts = std::chrono::milliseconds(300);

}  // namespace

HeldConnection::HeldConnection(uv_loop_t* loop, const sockaddr_in6& to) {
  connect(loop, to) == 0 ? reset_on_close() : close();
}

HeldConnection::HeldConnection(uv_stream_t* listener) : connected_(accept(listener) == 0) {
  connected_ ? reset_on_close() : close();
}

// The listener takes a connection only with its first byte.
void HeldConnection::on_connected() {
  connected_ = true;
  set_tcp_option(descriptor(), TCP_NODELAY, 1);
  nudge(Time::min());
}

int HeldConnection::unacknowledged() const {
  int bytes = 0;
  ::ioctl(descriptor(), SIOCOUTQ, &bytes);
  return bytes;
}

void HeldConnection::nudge(Time now) {
  if (!is_open()) return;
  awaited_ = unacknowledged() + 1;
  nudged_at_ = now;
  std::string byte(1, '\0');
  if (write(byte) != 0) close();
}

bool HeldConnection::take_answer(Time now) {
  if (!is_open() || now >= nudged_at_ + kAnswerLasts) return false;
  const int left = unacknowledged();
  return left < std::exchange(awaited_, left);
}

HeldConnectionListener::HeldConnectionListener(uv_loop_t* loop, const sockaddr_in6& name)
    : listener_(make_handle(loop, this, uv_tcp_init)) {
  const auto on_connection = [](uv_stream_t* listener, int status) {
    if (status == 0) static_cast<HeldConnectionListener*>(listener->data)->accept();
  };
  if (uv_tcp_bind(&listener_->tcp, generic(name), 0) != 0 ||
      uv_listen(&listener_->stream, SOMAXCONN, on_connection) != 0) {
    listener_.reset();
    return;
  }
  // Probes send no byte. So they stay in the kernel, and fill no backlog while the daemon is
  // paused.
  set_tcp_option(descriptor_of(listener_), TCP_DEFER_ACCEPT, 1);
}

void HeldConnectionListener::accept() {
  accepted_.remove_if([](const HeldConnection& one) { return !one.is_open(); });
  if (accepted_.size() == kMostAccepted) accepted_.pop_front();
  accepted_.emplace_back(&listener_->stream);
}

}  // namespace pset
