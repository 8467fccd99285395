#include "detector/launch_watch.hpp"

#include "directory/influx.hpp"

namespace pset {
namespace {

// So many attaches within this time are a launch.
constexpr size_t kCrowd = 512;
constexpr Duration kCrowdTime = std::chrono::seconds(2);
// A daemon that has restarted stands for the attaches that usually follow.
constexpr size_t kAttachesForADaemon = 16;

bool is_most_of_job(const Met& met, const Directory& directory) {
  const SetPointer set = directory.view().find(met.set.name);
  return set && 2 * set->members.size() > directory.live_count();
}

}  // namespace

void LaunchWatch::renew(Time now) {
  until_ = now + kLaunchLasts;
  heard_since_meeting_.reset();
}

void LaunchWatch::count(Time now, size_t attaches) {
  if (crowd_ == 0 || now >= crowd_until_) {
    crowd_ = 0;
    crowd_until_ = now + kCrowdTime;
  }
  crowd_ += attaches;
  if (crowd_ < kCrowd) return;
  crowd_ = 0;
  renew(now);
}

void LaunchWatch::note_admitted(Time now, size_t daemons) {
  count(now, daemons * kAttachesForADaemon);
}

void LaunchWatch::note(Time now, const Batch& batch, const Directory& directory,
                       const Planner& planner) {
  for (const Change& change : batch.changes) {
    count(now, change.attached.size());
    if (now >= until_ || heard_since_meeting_) continue;
    for (const Met& met : change.met) {
      // While a rank is missing, most of the job may have yet to attach.
      if (is_most_of_job(met, directory) && planner.is_job_whole()) heard_since_meeting_.emplace();
    }
  }
}

void LaunchWatch::heard(const Bitmap& alive) {
  if (heard_since_meeting_) heard_since_meeting_->merge(alive);
}

void LaunchWatch::tick(const Bitmap& voters, const Bitmap& judged) {
  if (heard_since_meeting_ && (voters - judged - *heard_since_meeting_).empty()) *this = {};
}

}  // namespace pset
