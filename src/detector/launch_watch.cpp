#include "detector/launch_watch.hpp"

namespace pset {
namespace {

using namespace std::chrono_literals;

// So many attaches in one round are a launch, whose work goes on for about this long.
constexpr size_t kCrowd = 512;
constexpr Duration kWork = 2s;
constexpr Duration kStragglersWork = 8s;

bool is_most_of_job(const Met& met, const Directory& directory) {
  const SetPointer set = directory.view().find(met.set.name);
  return set && 2 * set->members.size() > directory.live_count();
}

}  // namespace

void LaunchWatch::renew(Time now) {
  on_ = true;
  done_at_ = now + kWork;
  limit_at_ = now + kStragglersWork;
}

void LaunchWatch::note(Time now, const Batch& batch, const Directory& directory) {
  for (const Change& change : batch.changes) {
    if (change.attached.size() >= kCrowd) renew(now);
    for (const Met& met : change.met) {
      if (on_ && is_most_of_job(met, directory)) done_at_ = now;
    }
  }
}

void LaunchWatch::tick(Time now, bool stragglers) {
  if (now >= (stragglers ? limit_at_ : done_at_)) on_ = false;
}

}  // namespace pset
