#include "overlay/backlog.hpp"

#include <algorithm>

#include "base/lists.hpp"

namespace pset {

void Backlog::add(Parcel parcel) {
  const size_t bytes = parcel.upward.weight();
  bytes_ += bytes;
  if (parcel.covers.empty()) own_bytes_ += bytes;
  waiting_.push_back(std::move(parcel));
}

std::optional<Parcel> Backlog::take(size_t room) {
  if (waiting_.empty() || room == 0) return std::nullopt;
  Parcel merged;
  for (size_t taken = 0; !waiting_.empty() && taken < room; waiting_.pop_front()) {
    auto& [upward, covers] = waiting_.front();
    const size_t bytes = upward.weight();
    taken += bytes;
    bytes_ -= bytes;
    if (covers.empty()) own_bytes_ -= bytes;
    move_onto(merged.upward.requests, upward.requests);
    move_onto(merged.covers, covers);
    merged.upward.hops = std::max(merged.upward.hops, upward.hops);
    merged.upward.pressing |= upward.pressing;
  }
  return merged;
}

}  // namespace pset
