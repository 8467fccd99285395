// The coordinator's side of the leases: it grants them, and so knows by when each ends.
//
// A lease ends at most Settings::lease() after the start of a beat that found its quorum. An
// earlier term's beat can have found one only if one of this term's voters answered it, and the
// votes say when that last was. An entry logs the bound that is known as it is made, and the wait
// is shortened later if more peers say that they are not extending the lease.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "agreement/membership.hpp"
#include "agreement/quorum.hpp"
#include "directory/directory.hpp"
#include "node/ousted_leases.hpp"
#include "node/roster_dates.hpp"
#include "node/running_clock.hpp"

namespace pset {

class LeaseGrantor {
 public:
  // At the election, with its Tally::quiet. All references must outlive it. `family` is that of
  // launchers' slots.
  LeaseGrantor(const Settings& settings, const RunningClock& clock, const Membership& membership,
               const RosterDates& dates, Family family, Duration quiet)
      : settings_(settings),
        clock_(clock),
        membership_(membership),
        dates_(dates),
        family_(family),
        earlier_terms_(clock.real() - std::min(quiet, settings.lease())) {}

  // Takes the tally so far of a routine beat that has its quorum.
  void count(const Wave& beat, const Tally& tally);
  // Fills in the next routine beat's grants and bars. Its accused may be about to be ousted.
  // Call it only once an entry of this term is applied: until then an earlier term's ousting may
  // yet be committed, which these grants would outlast.
  void fill_in(Bulletin& bulletin, Index applied);
  // The slots that an entry takes out of a set on which they have met, if any. `after` is the view
  // that it leads to. Their nodes get no grant until it is applied, since none could name it
  // before.
  [[nodiscard]] std::optional<Ousted> oust(Index entry, const Batch& batch, const Directory& before,
                                           const View& after);
  // By the replies so far.
  void shorten(OustedLeases& waits, Index applied);

 private:
  struct Counted {
    Time began;
    Grant grant;
  };
  struct Ousting {
    Index entry;
    Bitmap nodes;
    Time granted;    // when the last beat began that its nodes can have had a lease for
    Bitmap cleared;  // seats that extend none of those leases
  };

  // Every routine beat from `since` on has barred these nodes.
  struct Bar {
    Bitmap nodes;
    Time since;
    Bitmap barring;  // see Tally::barring
  };

  [[nodiscard]] std::vector<Grant> take_grants();
  // When the wait for it ends. The committed roster must have been applied.
  [[nodiscard]] Time end_of(const Ousting& ousting);
  // The start of the last beat under whose grant the seat can extend a lease.
  [[nodiscard]] Time last_able(NodeId seat);
  [[nodiscard]] Time& last_granted(NodeId node);

  const Settings& settings_;
  const RunningClock& clock_;  // only for the real time: leases run on through this daemon's stalls
  const Membership& membership_;
  const RosterDates& dates_;
  Family family_;
  Time earlier_terms_;  // none of their beats that began later has found a quorum
  std::map<uint64_t, Counted, std::greater<>> counted_;  // by beat, since the last grants
  std::vector<Time> granted_;  // by seat: when the beat of its newest grant began
  Bitmap withheld_;
  Index withheld_until_;
  Bar bar_;
  std::vector<Ousting> oustings_;  // of this term, until their ceilings are over
};

}  // namespace pset
