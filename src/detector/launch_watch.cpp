#include "detector/launch_watch.hpp"

#include "directory/influx.hpp"

namespace pset {
namespace {

// So many attaches in one round are a launch.
constexpr size_t kCrowd = 512;

bool is_most_of_job(const Met& met, const Directory& directory) {
  const SetPointer set = directory.view().find(met.set.name);
  return set && 2 * set->members.size() > directory.live_count();
}

}  // namespace

void LaunchWatch::renew(Time now) {
  on_ = true;
  has_met_ = false;
  limit_at_ = now + kLaunchLasts;
}

void LaunchWatch::note(Time now, const Batch& batch, const Directory& directory) {
  for (const Change& change : batch.changes) {
    if (change.attached.size() >= kCrowd) renew(now);
    for (const Met& met : change.met) {
      if (on_ && is_most_of_job(met, directory)) has_met_ = true;
    }
  }
}

void LaunchWatch::tick(Time now, bool stragglers) {
  if (now >= limit_at_ || (has_met_ && !stragglers)) on_ = false;
}

}  // namespace pset
