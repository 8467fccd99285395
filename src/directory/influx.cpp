#include "directory/influx.hpp"

namespace pset {
namespace {

// A crowd is over when nobody has come for this long.
constexpr Duration kQuiet = Rest::kLongest;

}  // namespace

void Influx::count(Time now) {
  crowd_ = now <= quiet_at_;
  quiet_at_ = now + kQuiet;
  rest_.begin_round(now);
}

// One who attaches only after another has been answered is no crowd, and never waits.
void Influx::note_idle(Time now, bool crowded) {
  if (!rest_.end_round(now)) return;
  quiet_at_ = now + kQuiet;
  if (!crowded) rest_.cut_short(now);
}

bool Influx::is_launching(Time now, NodeId node) const {
  const auto launch = launches_.find(node);
  return launch != launches_.end() && launch->second <= now && now < launch->second + kLaunchLasts;
}

}  // namespace pset
