// A daemon's port, for UDP and for held connections, on the IPv6 link-local address of one
// interface.
#pragma once

#include <netinet/in.h>

#include <array>
#include <functional>
#include <memory>
#include <optional>

#include "wire/held_connection.hpp"

namespace pset {

using LinkLocal = std::array<uint8_t, 16>;

class LinkLocalPort {
 public:
  // Called from the loop, with a packet that is valid during the call.
  using OnPacket = std::function<void(std::string_view)>;

  // Nothing if the interface has no such address, or none that is ready for use.
  [[nodiscard]] static std::optional<LinkLocal> address_on(uint32_t interface);
  // Null if the port is taken, or no socket can be had.
  [[nodiscard]] static std::unique_ptr<LinkLocalPort> open(uv_loop_t* loop, uint32_t interface,
                                                           const LinkLocal& address, uint16_t port,
                                                           OnPacket on_packet);
  // The multicast group by which neighbour discovery finds that address. A packet to the group
  // needs no neighbour entry, and the address's owner gets it on this port.
  [[nodiscard]] static LinkLocal group_of(const LinkLocal& address);

  [[nodiscard]] uint32_t interface() const { return interface_; }
  [[nodiscard]] const LinkLocal& address() const { return address_; }
  // An address on this port's link, as the kernel takes it.
  [[nodiscard]] sockaddr_in6 locate(const LinkLocal& address, uint16_t port) const;
  // False if the packet was dropped here. It never waits.
  bool send(const sockaddr_in6& to, std::string_view packet);

 private:
  LinkLocalPort(uint32_t interface, const LinkLocal& address, OnPacket on_packet)
      : interface_(interface), address_(address), on_packet_(std::move(on_packet)) {}

  // Null if that fails.
  [[nodiscard]] Handle listen(uv_loop_t* loop, const sockaddr_in6& name);

  uint32_t interface_;
  LinkLocal address_;
  OnPacket on_packet_;
  Handle own_socket_;
  Handle group_socket_;
  std::optional<HeldConnectionListener> listener_;
};

}  // namespace pset
