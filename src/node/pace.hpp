// Decides when routine work may have a round. Routine work is commits, and a version's meetings
// after its first. In a quiet job it goes at once, but that such a meeting waits while a repair is
// put together. In a busy job it all rides on the next routine Beat: the Append and the Beat then
// leave in one write, so each daemon wakes once for both, and syncs once for all that has gathered.
#pragma once

#include <deque>
#include <string_view>

#include "agreement/entry.hpp"

namespace pset {

class Pace {
 public:
  // A job is busy once it has had more than its quiet work in a second. Each set counts at most
  // four times a second, so ten sets that use meetings as barriers never make it busy.
  static constexpr size_t kQuietWork = 40;
  // A round wakes every daemon, so a smaller job can afford more of them.
  [[nodiscard]] static size_t quiet_work_of(size_t nodes);

  // `settings` must outlive it.
  Pace(const Settings& settings, size_t quiet_work)
      : settings_(settings), quiet_work_(quiet_work) {}

  // Routine work of that set has come.
  void note(Time now, std::string_view set);
  [[nodiscard]] bool is_busy(Time now) const;

  struct Moment {
    Time now;
    bool waiting = false;    // some routine work is ready
    bool repairing = false;  // deaths wait for their entry, or that waits for arrivals
    Time last_beat;          // of the routine ones
    Time next_beat;
  };
  // Whether routine work goes into the batch that is about to be planned.
  [[nodiscard]] bool take_turn(const Moment& moment);
  // When to ask again at the latest, if no Beat is due before that.
  [[nodiscard]] Time deadline(Time now, bool repairing) const;

 private:
  struct Work {
    Time at;
    uint64_t set = 0;  // a hash of its name
  };

  [[nodiscard]] Time overdue_at() const;

  const Settings& settings_;
  size_t quiet_work_;
  std::deque<Work> recent_;  // the last that have counted, oldest first
  Time since_ = kNever;      // when the work that waits was first kept back
};

}  // namespace pset
