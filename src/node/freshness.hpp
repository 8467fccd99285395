// For how long a daemon's processes may take their view for current. It goes by real time, and no
// patience lengthens it: whatever keeps a majority from being heard, the job may have gone on.
#pragma once

#include <optional>
#include <vector>

#include "agreement/wave.hpp"
#include "node/upstream.hpp"

namespace pset {

class Freshness {
 public:
  // Both must outlive it.
  Freshness(const Settings& settings, Upstream& upstream)
      : settings_(settings), upstream_(upstream) {}

  // Takes the coordinator's waves, in their order, and the Votes of this term.
  void heard(Time real, const Wave& wave);
  // For a wave that this daemon, `self`, starts now.
  [[nodiscard]] WaveDate date(Time real, Incarnation self) const;
  // What a daemon hears after a long stall may have waited for it, or be its own beats. So nothing
  // counts until it has asked for 'latest', and has applied that. The same holds once it is out of
  // touch, since a relay may have stalled.
  void stalled(Duration length);
  void flush(Time now, Time real, Index applied);

  // Zero until a majority has been heard. The time allows for a daemon that freezes or restarts
  // now, and is in the past once no majority has been heard for its span. A
  // daemon that lacks an entry which ends a version or a process counts as frozen from then on.
  [[nodiscard]] Time until(Time real) const;
  [[nodiscard]] Time deadline(Time real) const { return real < lost_at() ? lost_at() : kNever; }

 private:
  struct Proof {
    Ticket ticket;
    Time asked_at;
  };
  // An entry that processes must hear of, and that has yet to be applied.
  struct Arrear {
    Index index;
    std::optional<Time> since;  // the last beat before it, if there has been one
  };
  struct Arrival {
    WaveDate date;
    Time came;
    Duration lag{};  // how much longer it has been on its way than is usual
  };

  [[nodiscard]] Time lost_at() const { return backed_at_.value_or(Time::min()) + span(); }
  [[nodiscard]] Duration span() const;
  void note_arrival(Time real, const Wave& wave);
  void note_upheaval(Index index);
  // The last wave says that a majority was heard then, if it came promptly.
  void claim(Time real, Time backed_at);
  [[nodiscard]] bool is_proving() const { return needs_proof_ || proof_; }

  const Settings& settings_;
  Upstream& upstream_;
  Arrival last_;
  std::optional<Time> beat_at_;  // of the last beat, less its lag
  std::vector<Arrear> arrears_;  // oldest first
  std::optional<Time> backed_at_;
  Time claimed_at_ = Time::min();  // by the last wave, believed or not
  Time proven_at_ =
      Time::min();        // the beat that brings a proof may still say that none has answered
  bool doubted_ = false;  // the last beat's coordinator lacked its majority
  bool needs_proof_ = false;
  bool lost_ = false;  // processes have been told so, and no proof has come since
  std::optional<Proof> proof_;
};

}  // namespace pset
