#include "directory/influx.hpp"

#include <algorithm>
#include <utility>

namespace pset {
namespace {

using namespace std::chrono_literals;

constexpr int kRestInRounds = 4;
// A crowd is over when nobody has come for this long. No rest is longer.
constexpr Duration kQuiet = 500ms;
// Under the ten seconds in which a job is promised to settle.
constexpr Duration kLaunchLasts = 8s;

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

void Influx::note_launch(Time now, NodeId node) {
  launches_[node] = {now, era_};
  awaiting_ = true;
}

void Influx::note_whole_job() {
  ++era_;
  awaiting_ = false;
}

bool Influx::is_launching(Time now, NodeId node, bool has_members) const {
  const auto found = launches_.find(node);
  if (found == launches_.end()) return false;
  const auto& [time, era] = found->second;
  return time <= now && now < time + kLaunchLasts && (era == era_ || !has_members);
}

}  // namespace pset
