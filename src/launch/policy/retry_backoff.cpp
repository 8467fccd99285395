#include "launch/policy/retry_backoff.hpp"

#include <algorithm>

#include "launch/policy/crash_count.hpp"

namespace pset::launch {
namespace {

constexpr Duration kFirstPause = std::chrono::seconds(1);
constexpr Duration kLongestPause = std::chrono::seconds(30);
// The swap of a failing rank's node is a fault too, and a program that always fails must not be
// tried on every spare.
constexpr uint32_t kMostRenewals = 3;

// The other failures come of how the program was built or started, which no wait mends.
bool is_own_status(const Ending& ending) {
  return (ending.kind == Ending::Kind::kExited || ending.kind == Ending::Kind::kAborted) &&
         ending.status != 0;
}

}  // namespace

void Retries::note_fault() {
  if (first_failure_ && ++renewals_ <= kMostRenewals) first_failure_.reset();
  follows_fault_ = true;
  pause_ = {};
}

void Retries::note_progress() {
  follows_fault_ = false;
  renewals_ = 0;
  first_failure_.reset();
  pause_ = {};
}

bool Retries::excuses(const Ending& failure, Duration lifetime, Time now) {
  if (lifetime >= Crashes::kLongLife) note_progress();
  if (!first_failure_) first_failure_ = now;
  pause_ = std::clamp(2 * pause_, kFirstPause, kLongestPause);
  if (failure.lacks_program()) return false;
  return follows_fault_ && is_own_status(failure) && now - *first_failure_ < policy_.limit;
}

bool Retries::counts_as_crash(const Ending& ending) const {
  return ending.is_crash() ||
         (is_own_status(ending) && policy_.statuses.contains(ending.exit_status()));
}

}  // namespace pset::launch
