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

// Stands in for the address of a listed host whose name does not resolve. It is a multicast
// address, to which TCP sends nothing.
constexpr Address unknown_address(uint16_t position) {
  return make_address(0xefff0000 | position, 0);
}
constexpr bool is_unknown(Address address) {
  return address == unknown_address(static_cast<uint16_t>(ip_of(address)));
}

inline std::string ip_to_string(uint32_t ip) {
  return fmt::format("{}.{}.{}.{}", ip >> 24, ip >> 16 & 255, ip >> 8 & 255, ip & 255);
}

inline std::string to_string(Address address) {
  if (is_unknown(address)) return "an unknown address";
  return fmt::format("{}:{}", ip_to_string(ip_of(address)), port_of(address));
}

}  // namespace pset
