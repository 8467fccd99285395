#include "node/pace.hpp"

#include <algorithm>

#include "base/hash.hpp"

namespace pset {
namespace {

constexpr size_t kLargeJob = 800;  // nodes

// Crashes in one set after another must not starve the other sets.
constexpr int kLongestWaitInBeats = 3;
constexpr Duration kWindow = std::chrono::seconds(1);
constexpr Duration kGapInOneSet = kWindow / 4;

}  // namespace

size_t Pace::quiet_work_of(size_t nodes) {
  return std::max(kQuietWork, kQuietWork * kLargeJob / std::max<size_t>(nodes, 1));
}

void Pace::note(Time now, std::string_view set) {
  while (!recent_.empty() && recent_.front().at + kWindow <= now) recent_.pop_front();
  const Work work{now, hash_bytes(set)};
  const auto has_just_counted = [&](const Work& earlier) {
    return earlier.set == work.set && now < earlier.at + kGapInOneSet;
  };
  if (std::ranges::any_of(recent_, has_just_counted)) return;
  recent_.push_back(work);
  if (recent_.size() > quiet_work_ + 1) recent_.pop_front();
}

bool Pace::is_busy(Time now) const {
  return recent_.size() > quiet_work_ && now < recent_.front().at + kWindow;
}

bool Pace::take_turn(const Moment& moment) {
  since_ = moment.waiting ? std::min(since_, moment.now) : kNever;
  if (!moment.waiting) return false;
  // Work that has missed a Beat, for a repair or a round under way, does not wait for another.
  const bool has_ride = moment.now >= moment.next_beat || since_ < moment.last_beat;
  const bool must_wait = moment.repairing || (is_busy(moment.now) && !has_ride);
  if (must_wait && moment.now < overdue_at()) return false;
  since_ = kNever;
  return true;
}

Time Pace::deadline(Time now, bool repairing) const {
  if (since_ == kNever) return kNever;
  return repairing || is_busy(now) ? overdue_at() : now;
}

Time Pace::overdue_at() const { return since_ + kLongestWaitInBeats * settings_.beat_interval(); }

}  // namespace pset
