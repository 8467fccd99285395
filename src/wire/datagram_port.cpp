#include "wire/datagram_port.hpp"

#include <array>
#include <utility>

#include "wire/datagram.hpp"
#include "wire/socket_address.hpp"

namespace pset {
namespace {

// One byte more than a datagram may have, so that a longer packet can't pass for one.
void lend_buffer(uv_handle_t* /*handle*/, size_t /*suggested*/, uv_buf_t* buffer) {
  thread_local std::array<char, Datagram::kHeaderBytes + Datagram::kMaxSliceBytes + 1> storage;
  *buffer = uv_buf_init(storage.data(), storage.size());
}

}  // namespace

DatagramPort::DatagramPort(uv_loop_t* loop, Address self, OnPacket on_packet, Kind kind)
    : on_packet_(std::move(on_packet)),
      socket_(make_handle(loop, this, uv_udp_init)),
      error_(uv_udp_bind(&socket_->udp, generic(to_socket_address(self)),
                         kind == Kind::kBroadcast ? UV_UDP_REUSEADDR : 0)) {
  if (error_ != 0) return;
  if (kind == Kind::kBroadcast) uv_udp_set_broadcast(&socket_->udp, 1);
  const int whole = IP_PMTUDISC_DO;
  ::setsockopt(descriptor_of(socket_), IPPROTO_IP, IP_MTU_DISCOVER, &whole, sizeof whole);
  const auto on_read = [](uv_udp_t* socket, ssize_t count, const uv_buf_t* buffer,
                          const sockaddr* /*from*/, unsigned /*flags*/) {
    auto* port = static_cast<DatagramPort*>(socket->data);
    if (count > 0) port->on_packet_({buffer->base, static_cast<size_t>(count)});
  };
  error_ = uv_udp_recv_start(&socket_->udp, lend_buffer, on_read);
}

bool DatagramPort::send(Address to, std::string_view packet) {
  const sockaddr_in name = to_socket_address(to);
  return error_ == 0 && ::sendto(descriptor_of(socket_), packet.data(), packet.size(), MSG_DONTWAIT,
                                 generic(name), sizeof name) >= 0;
}

}  // namespace pset
