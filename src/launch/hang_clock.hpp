// For how long a world has made no progress, as one launcher knows it. It reads no clock.
//
// Progress anywhere counts, so a launcher that knows better than the log tells the log, well before
// the limit. Nodes take turns, and the first report silences the rest: a healthy job of any size
// logs about two for each limit. A node that could not run its ranks has counted less time, so it
// too knows better. But it may not know of the progress just before its pause, so pauses that add
// up to a tenth of the limit count as progress. If every pause did, a large job's would hide a
// hang.
#pragma once

#include "base/ids.hpp"

namespace pset::launch {

class HangClock {
 public:
  // A smaller difference from the log is not worth an entry.
  static constexpr Duration kSlack = std::chrono::milliseconds(150);
  // For that difference, and for a report of progress at the last moment to be logged.
  static constexpr Duration kMargin = std::chrono::milliseconds(400);

  HangClock(Duration limit, uint32_t node, uint32_t nodes)
      : limit_(limit), turn_(limit / 2 + limit / 4 / nodes * node) {}

  void pass(Duration elapsed, bool ranks_could_run) {
    logged_quiet_ += elapsed;
    (ranks_could_run ? quiet_ : paused_) += elapsed;
    if (paused_ >= limit_ / 10) note_own_progress();
  }
  void note_own_progress() { quiet_ = paused_ = {}; }
  void note_report(Duration quiet) {
    quiet_ = std::min(quiet_, quiet);
    logged_quiet_ = std::min(logged_quiet_, quiet);
  }

  [[nodiscard]] Duration quiet() const { return quiet_; }
  [[nodiscard]] bool owes_report() const {
    return logged_quiet_ >= turn_ && logged_quiet_ - quiet_ > kSlack;
  }
  [[nodiscard]] bool is_past_limit() const { return quiet_ >= limit_ + kMargin; }

 private:
  Duration limit_;
  Duration turn_;
  Duration quiet_{};
  Duration paused_{};
  Duration logged_quiet_{};  // what other nodes may have counted
};

}  // namespace pset::launch
