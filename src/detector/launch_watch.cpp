#include "detector/launch_watch.hpp"

#include "directory/influx.hpp"

namespace pset {
namespace {

// So many attaches in one round are a launch.
constexpr size_t kCrowd = 512;
// So are this many daemons that restart within this time, since their processes usually follow.
constexpr uint32_t kRestarts = 32;
constexpr Duration kRestartsWithin = std::chrono::seconds(2);

bool is_most_of_job(const Met& met, const Directory& directory) {
  const SetPointer set = directory.view().find(met.set.name);
  return set && 2 * set->members.size() > directory.live_count();
}

}  // namespace

void LaunchWatch::renew(Time now) {
  until_ = now + kLaunchLasts;
  heard_since_meeting_.reset();
}

void LaunchWatch::note_admitted(Time now, const std::vector<Admission>& admissions) {
  if (admissions.empty()) return;
  if (now >= restarts_until_) {
    restarted_ = {};
    restarts_until_ = now + kRestartsWithin;
  }
  for (const Admission& admission : admissions) restarted_.set(admission.node);
  if (restarted_.count() >= kRestarts) renew(now);
}

void LaunchWatch::note(Time now, const Batch& batch, const Directory& directory,
                       const Planner& planner) {
  for (const Change& change : batch.changes) {
    if (change.attached.size() >= kCrowd) renew(now);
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
