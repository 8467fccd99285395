#include "launch/retries.hpp"

#include "launch/crashes.hpp"
#include "launch/process.hpp"

namespace pset::launch {
namespace {

constexpr Duration kFirstPause = std::chrono::seconds(1);
constexpr Duration kLongestPause = std::chrono::seconds(30);

// The other failures come of how the program was built or started, which no wait mends.
bool is_own_status(const Ending& ending) {
  return (ending.kind == Ending::Kind::kExited || ending.kind == Ending::Kind::kAborted) &&
         ending.status != 0;
}

}  // namespace

void Retries::note_fault() {
  note_progress();
  follows_fault_ = true;
}

void Retries::note_progress() {
  follows_fault_ = false;
  first_failure_.reset();
  pause_ = {};
}

bool Retries::excuses(const Ending& failure, Duration lifetime, Time now) {
  if (lifetime >= Crashes::kLongLife) note_progress();
  if (!first_failure_) first_failure_ = now;
  pause_ = std::clamp(2 * pause_, kFirstPause, kLongestPause);
  const bool is_missing = failure.kind == Ending::Kind::kExited &&
                          (failure.status == kCannotExecute || failure.status == kNotFound);
  return follows_fault_ && is_own_status(failure) && !is_missing &&
         now - *first_failure_ < policy_.limit;
}

bool Retries::counts_as_crash(const Ending& ending) const {
  return ending.is_crash() ||
         (is_own_status(ending) && policy_.statuses.contains(ending.exit_status()));
}

}  // namespace pset::launch
