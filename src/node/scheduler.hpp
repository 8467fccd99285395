// When the coordinator may spend a round on bulk: attaches, leaves, users' changes and changes of
// the roster. Urgent work never asks it.
//
// A round costs more than its commit shows, since every daemon and process must then apply it. What
// that leaves them time for shows in how soon they answer the next beats.
#pragma once

#include "agreement/entry.hpp"
#include "directory/planner.hpp"

namespace pset {

class Scheduler {
 public:
  // `settings` must outlive it.
  explicit Scheduler(const Settings& settings) : settings_(settings) {}

  // Bulk may go from then on.
  [[nodiscard]] Time turn() const;
  // The most that its round may make.
  [[nodiscard]] uint32_t epochs() const { return epochs_; }

  // A round with bulk goes out.
  void begin_round(Time now) { began_ = now; }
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
  Time ended_{};
  Time rested_at_{};
  bool crowded_ = false;
  Time unanswered_since_ = kNever;
  Time answered_{};                   // the newest beat that has been
  Duration usual_ = Duration::max();  // for a beat to be answered, when the job is at rest
  uint32_t epochs_ = kMaxEpochsPerBatch;
};

}  // namespace pset
