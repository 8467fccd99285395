#include "directory/influx.hpp"

#include <algorithm>
#include <utility>

namespace pset {
namespace {

using namespace std::chrono_literals;

constexpr int kRestInRounds = 4;
// A crowd is over when nobody has come for this long. No rest is longer.
constexpr Duration kQuiet = 500ms;

}  // namespace

void Influx::count(Time now) {
  crowd_ = now <= quiet_at_;
  quiet_at_ = now + kQuiet;
  round_began_ = now;
}

// One who attaches only after another has been answered is no crowd, and never waits.
void Influx::note_idle(Time now, bool crowded) {
  const Time began = std::exchange(round_began_, kNever);
  if (began == kNever) return;
  quiet_at_ = now + kQuiet;
  rested_at_ = crowded ? now + std::min(kRestInRounds * (now - began), kQuiet) : now;
}

bool Influx::is_launching(Time now, NodeId node) const {
  const auto launch = launches_.find(node);
  return launch != launches_.end() && launch->second <= now && now < launch->second + kLaunchLasts;
}

}  // namespace pset
