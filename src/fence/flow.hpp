// The two ends of one stream over one hop. Only the receiver keeps time: when nothing comes it asks
// again from where it is, which mends a lost chunk, a lost ack, and a restart of either end alike.
#pragma once

#include <optional>

#include "fence/packet.hpp"

namespace pset::fence {

constexpr Duration kAskAgainAfter = std::chrono::milliseconds(200);

// How much of a stream there is so far.
struct Extent {
  std::optional<uint32_t> total;
  uint32_t have = 0;
  [[nodiscard]] bool complete() const { return total == have; }
};

class Inflow {
 public:
  [[nodiscard]] const Extent& extent() const { return extent_; }
  // Asks for the stream at this time, unless some of it comes first.
  void expect(Time time) { ask_at_ = std::min(ask_at_, time); }
  // Whether these bytes come next. If so, the caller must keep them.
  [[nodiscard]] bool accept(Time now, const Chunk& chunk, size_t size);
  [[nodiscard]] std::optional<Ack> take_ack(Time now);
  [[nodiscard]] Time deadline() const;

 private:
  Extent extent_;
  uint32_t acknowledged_ = 0;
  Time ask_at_ = kNever;
};

class Outflow {
 public:
  void acknowledge(const Ack& ack);
  [[nodiscard]] uint32_t acknowledged() const { return acknowledged_; }
  // Where the next chunk begins, if the stream has all of it and the window has room.
  [[nodiscard]] std::optional<uint32_t> next(const Extent& stream) const;
  void sent_next() { sent_ += kChunkBytes; }

 private:
  uint32_t acknowledged_ = 0;
  uint32_t sent_ = 0;  // past the stream's end after its last chunk
};

}  // namespace pset::fence
