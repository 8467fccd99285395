// What the log knows of an attempt's coming end. A launcher tells each sign when it sees it, since
// it may be killed or lost before the attempt is over.
#pragma once

#include "directory/request.hpp"

namespace pset {

struct LoggedWarnings {
  std::vector<int32_t> signals;    // that launchers have had, which are for all ranks
  std::vector<SignalAsked> asked;  // with `pset signal`
  Duration time{};                 // of the last of either kind

  [[nodiscard]] bool empty() const { return signals.empty() && asked.empty(); }
  PSET_FIELDS(signals, asked, time)
};

// Times are those of entries.
struct EndSigns {
  // A program may use these signals for other things, and never commit.
  static constexpr Duration kLifeOfAWarning = std::chrono::hours(1);

  // A warning stands until the second commit after it. The first may have been under way already,
  // or be the one with which the ranks mean to exit.
  LoggedWarnings unanswered;
  LoggedWarnings inherited;  // from earlier attempts, so this attempt's ranks are owed them
  bool was_warned = false;
  bool asks_for_requeue = false;
  bool follows_requeue = false;  // the attempt before this one asked for a requeue
  bool is_seal_awaited = false;  // this and the next hold until the attempt's next commit
  bool is_seal_given_up = false;
  bool is_grace_over = false;

  // Whether that sign of this attempt would change anything. Thousands of launchers may tell it.
  [[nodiscard]] bool is_news(Duration time, const EndSign& sign) const;
  void apply(Duration time, const EndSign& sign);
  // Takes a sign of an earlier attempt, which was on its way when this attempt began.
  void apply_late(Duration time, const EndSign& sign);
  // `before` is the time of the world's commit before this one.
  void note_commit(Duration before);
  // What the next attempt begins with, at that time.
  [[nodiscard]] EndSigns passed_on(Duration time) const;
  PSET_FIELDS(unanswered, inherited, was_warned, asks_for_requeue, follows_requeue, is_seal_awaited,
              is_seal_given_up, is_grace_over)
};

}  // namespace pset
