// For how long a world has made no progress, as one launcher knows it. It reads no clock.
//
// A world hangs once every node's ranks have run for the limit since the last progress anywhere. So
// a launcher that knows of later progress than the log, or whose ranks have run for less time,
// tells the log, well before the limit. Nodes take turns, and the first report silences the rest: a
// healthy job of any size logs about two for each limit.
//
// Different nodes' pauses are not added up, since a large job's would hide a hang. Instead, one
// node's count as progress once they make a tenth of the limit.
#pragma once

#include <deque>

#include "directory/request.hpp"

namespace pset::launch {

class HangClock {
 public:
  // A smaller difference from the log is not worth an entry.
  static constexpr Duration kSlack = std::chrono::milliseconds(75);
  // For two such differences, and for a report of progress at the last moment to be logged.
  static constexpr Duration kMargin = std::chrono::milliseconds(400);

  HangClock(Duration limit, uint32_t node, uint32_t nodes)
      : limit_(limit), turn_(limit / 2 + limit / 4 / nodes * node) {}

  void pass(Duration elapsed, bool ranks_could_run);
  void note_own_progress() { note_progress_at(now_); }
  void note_report(const ProgressSeen& report);

  [[nodiscard]] ProgressSeen report() const;
  [[nodiscard]] bool owes_report() const;
  [[nodiscard]] bool is_past_limit() const;

 private:
  struct Pause {
    Duration begin{};
    Duration end{};
  };

  void note_progress_at(Duration time);

  Duration limit_;
  Duration turn_;
  // Times count from the world's start.
  Duration now_{};
  Duration progress_{};
  std::deque<Pause> pauses_;  // our ranks', since that progress
  Duration paused_{};         // their sum
  Duration logged_progress_{};
  Duration logged_start_{};  // of the limit: later than that progress by some node's pauses
};

}  // namespace pset::launch
