#include "agreement/snapshot_fetch.hpp"

#include <algorithm>
#include <utility>

namespace pset {
namespace {

constexpr int kLeastAsks = 4;
constexpr int kMostDoublings = 2;

}  // namespace

bool SnapshotFetch::awaits(Address from, uint64_t number) const {
  return is_under_way() ? from == peer_ : number == 0 || number == parts_.size();
}

std::optional<SnapshotParts> SnapshotFetch::receive(Time now, Address from, SnapshotPart part) {
  const bool same = !parts_.empty() && part.digest == parts_[0].digest;
  // The peer has compacted again and no longer has the rest, or another has taken its place.
  if (!parts_.empty() && !same && part.number == 0 &&
      (stalled_ || (from == peer_ && part.index > index()))) {
    parts_.clear();
    restarts_ = std::min(restarts_ + 1, kMostDoublings);
  }
  const bool next = part.number == parts_.size() && (same || parts_.empty());
  if (!next && !(same && stalled_)) return std::nullopt;
  if (next) parts_.push_back(std::move(part));
  peer_ = from;
  ask_at_ = now;
  asks_ = 0;
  stalled_ = false;
  if (parts_.size() < parts_[0].count) return std::nullopt;
  restarts_ = 0;
  return std::exchange(parts_, {});
}

std::optional<std::pair<Address, PartWanted>> SnapshotFetch::take_ask(Time now, Duration interval) {
  if (now < deadline()) return std::nullopt;
  stalled_ = asks_++ == kLeastAsks << restarts_;
  if (stalled_) return std::nullopt;
  ask_at_ = now + interval;
  return std::pair(peer_, PartWanted{parts_[0].digest, static_cast<uint32_t>(parts_.size())});
}

}  // namespace pset
