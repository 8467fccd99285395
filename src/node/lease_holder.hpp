// A daemon's own lease. It is renewed only by a grant, which shows that a coordinator with a quorum
// has heard this daemon. Hearing the coordinator is not enough: that works through a one-way cut,
// and behind any delay.
#pragma once

#include <deque>

#include "agreement/log.hpp"

namespace pset {

class LeaseHolder {
 public:
  // Both must outlive it. All times are real ones, since ranks run on through a daemon's stall.
  LeaseHolder(const Log& log, const Settings& settings) : log_(log), settings_(settings) {}

  // Call it for every wave of the job, before the reply is sent.
  void note_arrival(Time real, const Wave& wave);
  // Takes the grants in a beat of that origin.
  void renew(Incarnation origin, const Bulletin& bulletin);
  void flush(Index applied);

  // Zero before the first grant.
  [[nodiscard]] Time until() const { return until_; }

 private:
  struct Arrival {
    Term term;
    WaveId beat;
    Time at;
    bool listed = false;  // the beat's roster has this incarnation, so no earlier one answered it
  };
  // A grant counts once the entries are applied that may have ousted this node's slots.
  struct Renewal {
    Index needs;
    Time until;
  };

  void add(Renewal renewal);

  const Log& log_;
  const Settings& settings_;
  std::deque<Arrival> arrivals_;  // oldest first
  std::deque<Renewal> renewals_;  // likewise
  Time until_;
};

}  // namespace pset
