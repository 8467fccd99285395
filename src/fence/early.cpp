#include "fence/early.hpp"

namespace pset::fence {

void EarlyStreams::note(Address from, const Packet& packet) {
  const auto* chunk = std::get_if<Chunk>(&packet.header.about);
  if (chunk == nullptr || chunk->offset != 0) return;
  if (streams_.size() == kMaxEarlyStreams) streams_.pop_front();
  EarlyStream& stream = streams_.emplace_back(EarlyStream{from, packet.header.fence});
  if (chunk->total == packet.bytes.size() && chunk->total <= kMaxEarlyBytes) {
    stream.bytes = packet.bytes;
  }
}

std::list<EarlyStream> EarlyStreams::take(FenceId fence) {
  std::list<EarlyStream> taken;
  streams_.remove_if([&](EarlyStream& stream) {
    if (stream.fence != fence) return false;
    taken.push_back(std::move(stream));
    return true;
  });
  return taken;
}

}  // namespace pset::fence
