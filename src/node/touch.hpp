// For how long a daemon's processes may take their view for current. It goes by real time, and no
// patience lengthens it: whatever keeps a majority from being heard, the job may have gone on.
#pragma once

#include <optional>

#include "agreement/entry.hpp"
#include "node/upstream.hpp"

namespace pset {

// For how long a daemon may hear no majority before its processes are told. That is the node
// timeout, unless the election timeout is so long that an outage within the ride-through may not be
// mended by then. If the daemon goes meanwhile, they are told a ride-through later at most.
[[nodiscard]] Duration touch_span(const Settings& settings);

class Touch {
 public:
  // Both must outlive it.
  Touch(const Settings& settings, Upstream& upstream) : settings_(settings), upstream_(upstream) {}

  // A beat has come from a coordinator that has had no majority's answer for `unbacked`.
  void heard_beat(Time real, Duration unbacked);
  void heard_other_wave(Time real);
  // What a daemon hears after a long stall may have waited for it, or be its own beats. So nothing
  // counts until it has asked for 'latest', and has applied that. The same holds once it is out of
  // touch, since a relay may have stalled.
  void stalled(Duration length);
  void flush(Time now, Time real);

  // Zero until a majority has been heard. The time allows for a daemon that freezes or restarts
  // now, and is in the past once no majority has been heard for the node timeout.
  [[nodiscard]] Time until(Time real) const;
  [[nodiscard]] Time deadline(Time real) const { return real < lost_at() ? lost_at() : kNever; }

 private:
  struct Proof {
    Ticket ticket;
    Time asked_at;
  };

  [[nodiscard]] Time lost_at() const { return backed_at_.value_or(Time::min()) + span(); }
  [[nodiscard]] Duration span() const { return touch_span(settings_); }
  // A wave says that a majority was heard then.
  void claim(Time real, Time backed_at);
  [[nodiscard]] bool is_proving() const { return needs_proof_ || proof_; }

  const Settings& settings_;
  Upstream& upstream_;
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
