#include "wire/copier.hpp"

#include <algorithm>

#include "base/px.hpp"
namespace pset {
namespace {

constexpr Duration kLeastWait = std::chrono::milliseconds(2);
constexpr Duration kLongestWait = std::chrono::milliseconds(8);
constexpr int kWaitsWithoutLoss = 8;
// A little over the time for which Linux puts an acknowledgement off.
constexpr Duration kDelayedAcknowledgement = std::chrono::milliseconds(45);
constexpr size_t kPacketHeaderBytes = 28 + Datagram::kHeaderBytes;  // with those of IP and UDP

}  // namespace

std::optional<Duration> LossMemory::wait_for(Time now, Haste haste) const {
  if (px(1) || haste == Haste::kNone || (haste == Haste::kUnderHeavyLoss && !is_heavy(now)))
    return std::nullopt;
  const Duration wait = std::clamp(beat_time_, kLeastWait, kLongestWait);
  if (now < std::max(seen_until_, reported_until_)) return wait;
  return haste == Haste::kAlways ? std::optional(kWaitsWithoutLoss * wait) : std::nullopt;
}

// Prompt acknowledgements add three packets to a leaf's five in a repair, and a wait that outlasts
// TCP's own delay needs none.
FrameKind LossMemory::kind_for(Time now, Haste haste) const {
  const std::optional<Duration> wait = wait_for(now, haste);
  if (!wait || *wait > kDelayedAcknowledgement) return FrameKind::kPlain;
  return has_seen_loss(now) ? FrameKind::kWatchedAfterLoss : FrameKind::kWatched;
}

void Copier::wrote(std::string_view bytes) {
  if (bytes.size() > kMostBytes) return wrote_unseen(bytes.size());
  if (tail_.size() > kMostBytes * 3 / 2) tail_.erase(0, tail_.size() - kMostBytes);
  tail_ += bytes;
  written_ += bytes.size();
}

void Copier::wrote_unseen(size_t size) {
  tail_.clear();
  written_ += size;
}

void Copier::watch(Time now, Duration wait, Haste haste) {
  const bool watching = oldest_.due != kNever;
  haste_ = watching ? std::max(haste_, haste) : haste;
  wait_ = wait;
  newest_ = {written_, now + wait};
  // Earlier copies have probably arrived, so their back-off must not delay this message's.
  if (!watching || tries_ > 0) oldest_ = {written_, std::min(oldest_.due, newest_.due)};
  tries_ = 0;
}

void Copier::note_unacknowledged(size_t size) {
  unacknowledged_ = size;
  if (size < tail_.size()) tail_.erase(0, tail_.size() - size);
  if (newest_.through + size <= written_) return give_up();
  if (oldest_.through + size <= written_) oldest_ = newest_;
}

std::optional<LinkSlice> Copier::take(Time now, int budgets) {
  if (now < oldest_.due) return std::nullopt;
  if (unacknowledged_ > std::min(tail_.size(), kMostBytes) || !spend(now, budgets)) {
    give_up();
    return std::nullopt;
  }
  ++tries_;
  oldest_ = {newest_.through, now + wait_ * (1 << tries_)};
  if (tries_ == kMostTries) give_up();
  return LinkSlice{written_ - tail_.size(), tail_};
}

bool Copier::spend(Time now, int budgets) {
  const size_t packets = 1 + (tail_.size() - 1) / Datagram::kMaxSliceBytes;
  const auto bytes = static_cast<int64_t>(tail_.size() + packets * kPacketHeaderBytes);
  const Time full_at = std::max(budget_full_at_, now) + bytes * kTimeForAByte / budgets;
  const int64_t allowed = haste_ == Haste::kAlways ? kBurstBytes : kBurstBytes / 2;
  if (full_at > now + allowed * kTimeForAByte) return false;
  budget_full_at_ = full_at;
  return true;
}

}  // namespace pset
