// Decides when routine work may have a round. That is a version's meetings after its first, which
// wait while a repair is put together, so that they don't cost it its alarm.
#pragma once

#include "agreement/entry.hpp"

namespace pset {

class Pace {
 public:
  // `settings` must outlive it.
  explicit Pace(const Settings& settings) : settings_(settings) {}

  struct Moment {
    Time now;
    bool waiting = false;    // some routine work is ready
    bool repairing = false;  // deaths wait for their entry, or that waits for arrivals
  };
  // Whether routine work goes into the batch that is about to be planned.
  [[nodiscard]] bool take_turn(const Moment& moment);
  // When to ask again at the latest.
  [[nodiscard]] Time deadline(Time now, bool repairing) const;

 private:
  [[nodiscard]] Time overdue_at() const;

  const Settings& settings_;
  Time since_ = kNever;  // when the work that waits was first kept back
};

}  // namespace pset
