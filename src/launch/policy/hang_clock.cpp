#include "launch/policy/hang_clock.hpp"

namespace pset::launch {

void HangClock::pass(Duration elapsed, bool ranks_could_run) {
  const Duration before = std::exchange(now_, now_ + elapsed);
  if (ranks_could_run) return;
  if (pauses_.empty() || pauses_.back().end != before) pauses_.push_back({before});
  pauses_.back().end = now_;
  paused_ += elapsed;
  if (paused_ >= limit_ / 10) note_own_progress();
}

void HangClock::note_progress_at(Duration time) {
  progress_ = std::max(progress_, time);
  while (!pauses_.empty() && pauses_.front().begin < progress_) {
    Pause& oldest = pauses_.front();
    const Duration cut = std::min(oldest.end, progress_);
    paused_ -= cut - std::exchange(oldest.begin, cut);
    if (oldest.begin == oldest.end) pauses_.pop_front();
  }
}

void HangClock::note_report(const ProgressSeen& report) {
  logged_start_ = std::max(logged_start_, now_ - report.quiet);
  logged_progress_ = std::max(logged_progress_, now_ - report.quiet - report.paused);
  note_progress_at(logged_progress_);
}

ProgressSeen HangClock::report() const {
  return {.quiet = now_ - progress_ - paused_, .paused = paused_};
}

bool HangClock::owes_report() const {
  return now_ - logged_start_ >= turn_ &&
         std::max(progress_ - logged_progress_, progress_ + paused_ - logged_start_) > kSlack;
}

bool HangClock::is_past_limit() const {
  return now_ - std::max(logged_start_, progress_ + paused_) >= limit_ + kMargin;
}

}  // namespace pset::launch
