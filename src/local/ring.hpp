// A circular buffer, addressed by positions that only grow.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/codec.hpp"
#include "base/fixed.hpp"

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

  void read(uint64_t position, void* out, size_t size) const {
    const size_t start = position % Capacity;
    const size_t head = std::min(size, Capacity - start);
    std::copy_n(bytes, size - head, std::copy_n(bytes + start, head, static_cast<char*>(out)));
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
  store_fixed(&out[start], static_cast<uint32_t>(out.size() - start - kFrameHeader));
}

// The length of the message that `frames` begins with; 0 if not even that has come.
inline size_t frame_length(std::string_view frames) {
  return frames.size() < kFrameHeader ? 0 : load_fixed<uint32_t>(frames);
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
