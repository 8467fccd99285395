// What daemons send each other for a fence. Each hop of the tree carries one stream of bytes up and
// one down; who sent a packet tells which of the two it is about.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <variant>

#include "base/codec.hpp"
#include "fence/world.hpp"
#include "wire/frames.hpp"

namespace pset::fence {

// A message that shares a link with a fence waits behind one window at most.
constexpr uint32_t kChunkBytes = 128 << 10;
constexpr uint32_t kWindowBytes = 2 * kChunkBytes;

struct FenceId {
  uint64_t stamp = 0;
  uint32_t number = 0;  // within its world, from 0
  bool operator==(const FenceId&) const = default;
  PSET_FIELDS(stamp, number)
};

// The packet's bytes are the stream's from `offset`. An empty stream means a result too large.
struct Chunk {
  uint32_t total = 0;
  uint32_t offset = 0;
  [[nodiscard]] bool valid() const { return offset <= total && total <= kMaxResultBytes; }
  PSET_FIELDS(total, offset)
};

struct Ack {
  uint32_t have = 0;
  bool again = false;  // whatever was sent beyond `have` may be lost
  PSET_FIELDS(have, again)
};

struct Header {
  FenceId fence;
  std::variant<Chunk, Ack> about;
  PSET_FIELDS(fence, about)
};

struct Packet {
  Header header;
  std::string_view bytes;
  Digest digest;  // of the whole packet
};

// A packet with no bytes yet: append them.
[[nodiscard]] std::string begin_packet(const Header& header);
// Safe on any bytes. Nothing if they are no packet, and no message in the common encoding is one.
// The result points into its body.
[[nodiscard]] std::optional<Packet> read_packet(const Frame& frame);

}  // namespace pset::fence
