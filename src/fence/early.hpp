// The streams that began to come before this node's launcher entered their fence. Without this
// record, every fence would have to begin by waking each child with an ask.
#pragma once

#include <list>
#include <optional>
#include <string>

#include "fence/packet.hpp"
#include "fence/place.hpp"

namespace pset::fence {

// The oldest is forgotten, like any lost packet. This is room for 256 worlds that start at once.
constexpr size_t kMaxEarlyStreams = 256 * kFanout;
constexpr size_t kMaxEarlyBytes = 8 << 10;  // of one

struct EarlyStream {
  Address from;
  FenceId fence;
  std::optional<std::string> bytes;  // all of them, unless they were too many
};

class EarlyStreams {
 public:
  void note(Address from, const Packet& packet);
  [[nodiscard]] std::list<EarlyStream> take(FenceId fence);

 private:
  std::list<EarlyStream> streams_;  // oldest first
};

}  // namespace pset::fence
