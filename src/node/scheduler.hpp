// When the coordinator may spend a round on bulk: attaches, leaves, users' changes and changes of
// the roster. Urgent work never asks it.
//
// A round costs more than its commit shows, since every daemon and process must then apply it. What
// that leaves them time for shows in how soon they answer the next beats.
#pragma once

#include "agreement/entry.hpp"
#include "planning/planner.hpp"

namespace pset {

class Scheduler {
 public:
  // `settings` must outlive it.
  explicit Scheduler(const Settings& settings) : settings_(settings) {}

  // Bulk may go from then on.
  [[nodiscard]] Time turn() const;
  // Whether bulk goes in the round that is about to be planned. `contested`: urgent work waits too.
  [[nodiscard]] bool take_turn(Time now, bool contested);
  // The most that its round may make.
  [[nodiscard]] uint32_t epochs() const { return epochs_; }

  // About how long a new change would wait behind so many.
  [[nodiscard]] Duration backlog(Time now, size_t changes) const;

  // A round with bulk goes out, which serves some changes and leaves others.
  void begin_round(Time now, size_t served, size_t left);
  // No round is under way. `crowded`: more bulk waits.
  void end_round(Time now, bool crowded);
  // Deaths go out, and their meetings are about to follow.
  void make_way(Time now);

  // A routine beat goes out.
  void beat(Time now) { unanswered_since_ = std::min(unanswered_since_, now); }
  // So many daemons have answered the routine beat that went out at `started`, of those `expected`.
  void count(Time now, Time started, uint32_t answering, uint32_t expected);

 private:
  const Settings& settings_;
  Time began_ = kNever;
  Time last_began_{};
  size_t capacity_ = 0;  // changes in the last round that was full
  Time full_at_{};
  Duration cycle_{};  // from one round to the next, in a crowd
  Time ended_{};
  Time rested_at_{};
  bool crowded_ = false;
  bool passed_over_ = false;  // by an urgent round, in bulk's turn
  Time unanswered_since_ = kNever;
  Time answered_{};                   // the newest beat that has been
  Duration usual_ = Duration::max();  // for a beat to be answered, when the job is at rest
  uint32_t epochs_ = kMaxEpochsPerBatch;
};

}  // namespace pset
