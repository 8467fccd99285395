// A daemon's own lease. It is renewed only by a grant, which shows that a coordinator with a quorum
// has heard this daemon. Hearing the coordinator is not enough: that works through a one-way cut,
// and behind any delay. Between grants, peers can extend it up to the last grant's ceiling.
#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <vector>

#include "agreement/log.hpp"
#include "overlay/message.hpp"

namespace pset {

class LeaseHolder {
 public:
  // Both must outlive it. All times are real ones, since ranks run on through a daemon's stall.
  LeaseHolder(const Log& log, const Settings& settings) : log_(log), settings_(settings) {}

  // Call it for every wave of the job, before the reply is sent.
  void note_arrival(Time real, const Wave& wave);
  // Takes the grants in a beat of that origin.
  void renew(Incarnation origin, const Bulletin& bulletin);
  // Takes a peer's answer.
  void extend(const Extension& extension);
  void flush(Index applied);

  // Both are zero before the first grant.
  [[nodiscard]] Time until() const { return std::min(until_, ceiling_); }
  [[nodiscard]] Time ceiling() const { return ceiling_; }

 private:
  struct Arrival {
    Term term;
    WaveId beat;
    Time at;
    bool listed = false;  // the beat's roster has this incarnation, so no earlier one answered it
  };
  // A renewal counts once the entries are applied that may have ousted this node's slots.
  struct Renewal {
    Index needs;
    Time until;
    Time ceiling{};       // of a grant
    uint32_t voters = 0;  // of a grant
    NodeId giver{};       // of an extension
    Time broad_until{};   // of an extension, if enough other peers give one too
  };

  void add(Renewal renewal);
  void extend_broadly();

  const Log& log_;
  const Settings& settings_;
  std::deque<Arrival> arrivals_;  // oldest first
  std::vector<Renewal> renewals_;
  Time until_;
  Time ceiling_;
  uint32_t voters_ = 0;             // of the grant that gave the ceiling
  std::map<NodeId, Time> backers_;  // the peers whose extensions reach beyond until_
};

}  // namespace pset
