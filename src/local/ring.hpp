// A circular buffer, addressed by positions that only grow.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

#include "base/codec.hpp"

namespace pset {

// Neither call may move more than `Capacity` bytes.
template <size_t Capacity>
struct Ring {
  static constexpr size_t kCapacity = Capacity;
  char bytes[Capacity];

  void write(uint64_t position, std::string_view data) {
    const size_t start = position % Capacity;
    const size_t head = data.copy(bytes + start, Capacity - start);
    data.copy(bytes, Capacity, head);
  }

  void append_to(std::string& out, uint64_t position, size_t size) const {
    const size_t start = position % Capacity;
    const size_t head = std::min(size, Capacity - start);
    out.append(bytes + start, head).append(bytes, size - head);
  }
};

// Rings carry frames: a 32-bit length, then an encoded message.
constexpr size_t kFrameHeader = sizeof(uint32_t);

template <class Message>
void append_frame(std::string& out, const Message& message) {
  const size_t start = out.size();
  out.append(kFrameHeader, '\0');
  encode_to(out, message);
  const auto size = static_cast<uint32_t>(out.size() - start - kFrameHeader);
  std::memcpy(&out[start], &size, kFrameHeader);
}

// The length of the message that `frames` begins with; 0 if not even that has come.
inline size_t frame_length(std::string_view frames) {
  uint32_t size = 0;
  if (frames.size() >= kFrameHeader) std::memcpy(&size, frames.data(), kFrameHeader);
  return size;
}

// Takes the first message off `frames`, if all of it is there.
inline std::optional<std::string_view> take_frame(std::string_view& frames) {
  const size_t size = frame_length(frames);
  if (frames.size() < kFrameHeader + size) return std::nullopt;
  const std::string_view message = frames.substr(kFrameHeader, size);
  frames.remove_prefix(kFrameHeader + size);
  return message;
}

}  // namespace pset
