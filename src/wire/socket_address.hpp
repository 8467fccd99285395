// An Address as the kernel takes it.
#pragma once

#include <netinet/in.h>

#include "base/address.hpp"

namespace pset {

inline sockaddr_in to_socket_address(Address address) {
  return {.sin_family = AF_INET,
          .sin_port = htons(port_of(address)),
          .sin_addr = {htonl(ip_of(address))}};
}

inline const sockaddr* generic(const sockaddr_in& address) {
  return reinterpret_cast<const sockaddr*>(&address);
}

inline const sockaddr* generic(const sockaddr_in6& address) {
  return reinterpret_cast<const sockaddr*>(&address);
}

}  // namespace pset
