#include "fence/flow.hpp"

namespace pset::fence {

bool Inflow::accept(Time now, const Chunk& chunk, size_t size) {
  if (extent_.complete() || chunk.offset != extent_.have ||
      chunk.total != extent_.total.value_or(chunk.total) ||
      size != std::min(kChunkBytes, chunk.total - chunk.offset)) {
    return false;
  }
  extent_ = {chunk.total, chunk.offset + static_cast<uint32_t>(size)};
  ask_at_ = now + kAskAgainAfter;
  return true;
}

std::optional<Ack> Inflow::take_ack(Time now) {
  if (now < deadline()) return std::nullopt;
  const bool again = now >= ask_at_;
  if (again) ask_at_ = now + kAskAgainAfter;
  acknowledged_ = extent_.have;
  return Ack{extent_.have, again};
}

Time Inflow::deadline() const {
  if (extent_.complete()) return kNever;
  return extent_.have - acknowledged_ >= kWindowBytes / 2 ? Time() : ask_at_;
}

void Outflow::acknowledge(const Ack& ack) {
  acknowledged_ = ack.again ? ack.have : std::max(acknowledged_, ack.have);
  sent_ = ack.again ? ack.have : std::max(sent_, ack.have);
}

std::optional<uint32_t> Outflow::next(const Extent& stream) const {
  // An empty stream has one chunk too.
  if (!stream.total || sent_ >= std::max(*stream.total, 1U)) return std::nullopt;
  if (sent_ - acknowledged_ >= kWindowBytes) return std::nullopt;
  if (!stream.complete() && sent_ + kChunkBytes > stream.have) return std::nullopt;
  return sent_;
}

}  // namespace pset::fence
