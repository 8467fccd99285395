// The coordinator's view of whether the whole job is starting, so that every node is busy.
// Log::slowness() says what follows from that.
//
// A lull does not show that a launch is over. A meeting of most of the job does, once every daemon
// has answered after it.
#pragma once

#include <optional>

#include "agreement/entry.hpp"
#include "directory/planner.hpp"

namespace pset {

class LaunchWatch {
 public:
  // A launch begins, or goes on.
  void renew(Time now);
  // Takes over what is left of the last coordinator's.
  void inherit(Time until) { until_ = until; }
  // Takes each batch as it is planned.
  void note(Time now, const Batch& batch, const Directory& directory, const Planner& planner);
  void note_admitted(Time now, const std::vector<Admission>& admissions);
  void heard(const Bitmap& alive);
  void tick(const Bitmap& voters, const Bitmap& judged);

  // At most. Zero if no launch is on.
  [[nodiscard]] Duration time_left(Time now) const { return std::max(until_, now) - now; }

 private:
  Time until_{};
  Bitmap restarted_;
  Time restarts_until_{};
  std::optional<Bitmap> heard_since_meeting_;
};

}  // namespace pset
