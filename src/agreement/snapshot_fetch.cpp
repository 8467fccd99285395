#include "agreement/snapshot_fetch.hpp"

#include <utility>

namespace pset {
namespace {

constexpr int kMostAsks = 4;

}  // namespace

std::optional<SnapshotParts> SnapshotFetch::receive(Time now, Address from, SnapshotPart part) {
  // The peer has compacted again, and no longer has the rest.
  if (is_under_way() && from == peer_ && part.number == 0 && part.index > parts_[0].index) {
    parts_.clear();
  }
  if (part.number != parts_.size() || (is_under_way() && part.digest != parts_[0].digest)) {
    return std::nullopt;
  }
  parts_.push_back(std::move(part));
  peer_ = from;
  ask_at_ = now;
  asks_ = 0;
  if (parts_.size() < parts_[0].count) return std::nullopt;
  return std::exchange(parts_, {});
}

std::optional<std::pair<Address, PartWanted>> SnapshotFetch::take_ask(Time now, Duration interval) {
  if (now < deadline()) return std::nullopt;
  if (asks_++ == kMostAsks) {
    parts_.clear();
    return std::nullopt;
  }
  ask_at_ = now + interval;
  return std::pair(peer_, PartWanted{parts_[0].digest, static_cast<uint32_t>(parts_.size())});
}

}  // namespace pset
