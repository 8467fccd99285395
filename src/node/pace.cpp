#include "node/pace.hpp"

#include <algorithm>

namespace pset {
namespace {

// Crashes in one set after another must not starve the other sets.
constexpr int kLongestWaitInBeats = 3;

}  // namespace

bool Pace::take_turn(const Moment& moment) {
  since_ = moment.waiting ? std::min(since_, moment.now) : kNever;
  if (!moment.waiting) return false;
  if (moment.repairing && moment.now < overdue_at()) return false;
  since_ = kNever;
  return true;
}

Time Pace::deadline(Time now, bool repairing) const {
  if (since_ == kNever) return kNever;
  return repairing ? overdue_at() : now;
}

Time Pace::overdue_at() const { return since_ + kLongestWaitInBeats * settings_.beat_interval(); }

}  // namespace pset
