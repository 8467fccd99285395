// Jute, ZooKeeper's encoding: integers with the most significant byte first, and counted strings.
#pragma once

#include <concepts>
#include <string>
#include <string_view>

#include "agent/require.hpp"
#include "agent/socket.hpp"

namespace pset::bench::jute {

template <std::integral T>
void append(std::string& bytes, T number) {
  for (size_t i = sizeof(T); i-- > 0;) bytes += static_cast<char>(int64_t{number} >> 8 * i);
}

inline void append(std::string& bytes, std::string_view text) { bytes += make_frame(text); }

// Each integer takes the width of its type.
template <class... Fields>
[[nodiscard]] std::string record(const Fields&... fields) {
  std::string bytes;
  (append(bytes, fields), ...);
  return bytes;
}

class Reader {
 public:
  explicit Reader(std::string bytes) : bytes_(std::move(bytes)) {}

  template <std::integral T>
  T number() {
    uint64_t value = 0;
    for (const char byte : take(sizeof(T))) value = value << 8 | static_cast<uint8_t>(byte);
    return static_cast<T>(value);
  }
  std::string text() { return std::string(take(number<uint32_t>())); }
  void skip(size_t count) { take(count); }

 private:
  std::string_view take(size_t count) {
    require(count <= bytes_.size() - position_, "ZooKeeper sent a reply that is too short");
    return std::string_view(bytes_).substr(std::exchange(position_, position_ + count), count);
  }

  std::string bytes_;
  size_t position_ = 0;
};

}  // namespace pset::bench::jute
