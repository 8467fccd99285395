// The coordinator's side of the leases: it grants them, and so knows by when each ends.
//
// A lease ends at most Settings::lease() after the start of a beat that found its quorum. An
// earlier term's beat can have found one only if it began before this term's election. An entry
// logs that bound, and the wait is shortened once no peer can be extending the lease.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "agreement/quorum.hpp"
#include "directory/directory.hpp"
#include "node/ousted_leases.hpp"
#include "node/running_clock.hpp"

namespace pset {

class LeaseGrantor {
 public:
  // At the election. `settings` and `clock` must outlive it. `family` is that of launchers' slots.
  LeaseGrantor(const Settings& settings, const RunningClock& clock, Family family)
      : settings_(settings), clock_(clock), family_(family), elected_at_(clock.real()) {}

  // Takes the tally so far of a routine beat that has its quorum.
  void count(const Wave& beat, const Tally& tally);
  // For the next beat. Only once an entry of this term is applied: until then an earlier term's
  // ousting may yet be committed, which these grants would outlast.
  [[nodiscard]] std::vector<Grant> take_grants(Index applied);
  // The slots that an entry takes out of a set on which they have met, if any. `after` is the view
  // that it leads to. Their nodes get no grant until it is applied, since none could name it
  // before.
  [[nodiscard]] std::optional<Ousted> oust(Index entry, const Batch& batch, const Directory& before,
                                           const View& after);
  // By the replies so far. `seats` counts all that have ever been given out.
  void shorten(OustedLeases& waits, Index applied, uint32_t seats);

 private:
  struct Counted {
    Time began;
    Grant grant;
  };
  struct Ousting {
    Index entry;
    Time granted;    // when the last beat began that its nodes can have had a lease for
    Bitmap cleared;  // seats that extend none of those leases
  };

  [[nodiscard]] Time& last_granted(NodeId node);

  const Settings& settings_;
  const RunningClock& clock_;  // only for the real time: leases run on through this daemon's stalls
  Family family_;
  Time elected_at_;
  std::map<uint64_t, Counted, std::greater<>> counted_;  // by beat, since the last grants
  std::vector<Time> granted_;  // by seat: when the beat of its newest grant began
  Bitmap withheld_;
  Index withheld_until_;
  std::vector<Ousting> oustings_;  // of this term, until their ceilings are over
};

}  // namespace pset
