// Integers of fixed width, least significant byte first, for the headers of frames and records.
#pragma once

#include <concepts>
#include <string>
#include <string_view>

namespace pset {

template <std::unsigned_integral T>
void store_fixed(char* bytes, T number) {
  for (size_t i = 0; i < sizeof(T); ++i) bytes[i] = static_cast<char>(number >> 8 * i);
}

template <std::unsigned_integral T>
void append_fixed(std::string& bytes, T number) {
  bytes.resize(bytes.size() + sizeof(T));
  store_fixed(&bytes[bytes.size() - sizeof(T)], number);
}

// `bytes` must reach that far.
template <std::unsigned_integral T>
[[nodiscard]] T load_fixed(std::string_view bytes, size_t offset = 0) {
  T number = 0;
  for (size_t i = 0; i < sizeof(T); ++i)
    number |= T{static_cast<uint8_t>(bytes[offset + i])} << 8 * i;
  return number;
}

}  // namespace pset
