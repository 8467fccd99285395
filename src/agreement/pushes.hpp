// The entries that waves bring to a daemon that is behind. They take up its link whether or not it
// can use them, so it must not fetch them a second time, or it may never gain on the log.
#pragma once

#include <map>

#include "agreement/log.hpp"

namespace pset {

class Pushes {
 public:
  explicit Pushes(Log& log) : log_(log) {}

  // Keeps a wave's entries if they lie beyond a gap.
  void keep(const Segment& segment);
  // Gives the log those that fit by now.
  void hand_over();

  // The log's next entry has come, or a part of it, and the job's log is known to reach `end`.
  // Beats overtake entries, so the rest may be queued behind that one.
  void note_flow(Time now, Index end, const Settings& settings);
  void end_flow() { flows_until_ = {}; }
  // Until then, a pull would only fetch what is on its way.
  [[nodiscard]] Time flows_until() const { return flows_until_; }

 private:
  void drop_oldest();

  Log& log_;
  std::map<Index, Segment> kept_;  // by the index that they follow; all of one term
  size_t kept_bytes_ = 0;
  Time flows_until_{};
  // When the flow last gained on the job's log: that log's end, and the lag.
  Index goal_;
  uint64_t lag_ = 0;
  Time gained_at_{};
};

}  // namespace pset
