// Addresses and subnets of either IP version. Daemons use only IPv4, but ranks may use IPv6.
#pragma once

#include <netinet/in.h>

#include <array>
#include <compare>
#include <cstdint>
#include <cstring>

namespace pset::launch {

// An IPv4 address is held in its mapped form, ::ffff:A.B.C.D.
struct AnyIp {
  static constexpr unsigned kBits = 128;
  static constexpr unsigned kBitsBeforeV4 = 96;

  std::array<uint8_t, kBits / 8> bytes{};

  // `address` points at an in_addr or an in6_addr.
  [[nodiscard]] static AnyIp from(int family, const void* address) {
    AnyIp ip;
    const size_t start = family == AF_INET ? kBitsBeforeV4 / 8 : 0;
    if (family == AF_INET) ip.bytes[start - 2] = ip.bytes[start - 1] = UINT8_MAX;
    std::memcpy(&ip.bytes[start], address, ip.bytes.size() - start);
    return ip;
  }
  // `ip` is in this machine's order.
  [[nodiscard]] static AnyIp from_v4(uint32_t ip) {
    const uint32_t address = htonl(ip);
    return from(AF_INET, &address);
  }

  [[nodiscard]] bool shares_prefix(const AnyIp& other, unsigned bits) const {
    const unsigned whole = bits / 8;
    return std::memcmp(bytes.data(), other.bytes.data(), whole) == 0 &&
           (bits % 8 == 0 || (bytes[whole] ^ other.bytes[whole]) >> (8 - bits % 8) == 0);
  }
  [[nodiscard]] bool is_loopback() const {
    return *this == from(AF_INET6, &in6addr_loopback) ||
           shares_prefix(from_v4(INADDR_LOOPBACK), kBitsBeforeV4 + 8);
  }
  // Every interface has such an address, in fe80::/10, whether or not it is in use.
  [[nodiscard]] bool is_link_local() const { return shares_prefix({{0xfe, 0x80}}, 10); }
  [[nodiscard]] bool is_v4() const { return shares_prefix(from_v4(0), kBitsBeforeV4); }

  auto operator<=>(const AnyIp&) const = default;
};

struct Subnet {
  AnyIp ip;
  unsigned bits = 0;  // of the mapped form

  // IPv6's default route leads to no IPv4 address.
  [[nodiscard]] bool holds(const AnyIp& other) const {
    return ip.is_v4() == other.is_v4() && ip.shares_prefix(other, bits);
  }
};

}  // namespace pset::launch
