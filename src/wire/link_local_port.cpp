#include "wire/link_local_port.hpp"

#include <algorithm>
#include <bit>

#include "base/descriptor.hpp"
#include "wire/socket_address.hpp"

namespace pset {
namespace {

constexpr size_t kLongestPacket = 256;

sockaddr_in6 name_of(const LinkLocal& address, uint16_t port, uint32_t interface) {
  return {.sin6_family = AF_INET6,
          .sin6_port = htons(port),
          .sin6_addr = std::bit_cast<in6_addr>(address),
          .sin6_scope_id = interface};
}

void lend_buffer(uv_handle_t* /*handle*/, size_t /*suggested*/, uv_buf_t* buffer) {
  thread_local std::array<char, kLongestPacket> storage;
  *buffer = uv_buf_init(storage.data(), storage.size());
}

}  // namespace

// Connecting a UDP socket sends nothing, but makes the kernel choose the source address.
std::optional<LinkLocal> LinkLocalPort::address_on(uint32_t interface) {
  const Descriptor socket(::socket(AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sockaddr_in6 name = name_of(group_of({}), 1, interface);
  socklen_t size = sizeof name;
  if (::connect(socket.get(), generic(name), size) != 0 ||
      ::getsockname(socket.get(), reinterpret_cast<sockaddr*>(&name), &size) != 0 ||
      !IN6_IS_ADDR_LINKLOCAL(&name.sin6_addr)) {
    return std::nullopt;
  }
  return std::bit_cast<LinkLocal>(name.sin6_addr);
}

std::unique_ptr<LinkLocalPort> LinkLocalPort::open(uv_loop_t* loop, uint32_t interface,
                                                   const LinkLocal& address, uint16_t port,
                                                   OnPacket on_packet) {
  std::unique_ptr<LinkLocalPort> made(new LinkLocalPort(interface, address, std::move(on_packet)));
  made->own_socket_ = made->listen(loop, made->locate(address, port));
  if (!made->own_socket_) return nullptr;
  made->listener_.emplace(loop, made->locate(address, port));
  // The kernel has joined that group already.
  made->group_socket_ = made->listen(loop, made->locate(group_of(address), port));
  return made->group_socket_ ? std::move(made) : nullptr;
}

LinkLocal LinkLocalPort::group_of(const LinkLocal& address) {
  LinkLocal group{0xff, 0x02, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0x01, 0xff};
  std::copy(address.end() - 3, address.end(), group.end() - 3);
  return group;
}

sockaddr_in6 LinkLocalPort::locate(const LinkLocal& address, uint16_t port) const {
  return name_of(address, port, interface_);
}

bool LinkLocalPort::send(const sockaddr_in6& to, std::string_view packet) {
  return ::sendto(descriptor_of(own_socket_), packet.data(), packet.size(), MSG_DONTWAIT,
                  generic(to), sizeof to) >= 0;
}

Handle LinkLocalPort::listen(uv_loop_t* loop, const sockaddr_in6& name) {
  const auto on_read = [](uv_udp_t* socket, ssize_t count, const uv_buf_t* buffer,
                          const sockaddr* /*from*/, unsigned /*flags*/) {
    auto* port = static_cast<LinkLocalPort*>(socket->data);
    if (count > 0) port->on_packet_({buffer->base, static_cast<size_t>(count)});
  };
  Handle socket = make_handle(loop, this, uv_udp_init);
  const bool listens = uv_udp_bind(&socket->udp, generic(name), 0) == 0 &&
                       uv_udp_recv_start(&socket->udp, lend_buffer, on_read) == 0;
  return listens ? std::move(socket) : nullptr;
}

}  // namespace pset
