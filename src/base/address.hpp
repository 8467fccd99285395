// Daemons' addresses: IPv4 and a port.
#pragma once

#include <fmt/format.h>

#include <string>

#include "base/ids.hpp"

namespace pset {

constexpr uint16_t kDefaultPort = 7738;

// `ip` is in host byte order.
constexpr Address make_address(uint32_t ip, uint16_t port) {
  return Address(uint64_t{ip} << 16 | port);
}
constexpr uint32_t ip_of(Address address) { return static_cast<uint32_t>(address.value >> 16); }
constexpr uint16_t port_of(Address address) { return static_cast<uint16_t>(address.value); }

constexpr bool is_loopback(uint32_t ip) { return ip >> 24 == 127; }

inline std::string to_string(Address address) {
  const uint32_t ip = ip_of(address);
  return fmt::format("{}.{}.{}.{}:{}", ip >> 24, ip >> 16 & 255, ip >> 8 & 255, ip & 255,
                     port_of(address));
}

}  // namespace pset
