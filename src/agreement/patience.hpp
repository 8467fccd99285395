// How long to wait for others. The settings give the least; delays that were really seen, and that
// ended well, lengthen it for a while. Beats carry the coordinator's, so it outlives an election.
#pragma once

#include "agreement/entry.hpp"

namespace pset {

// The longest delay of one kind that has been seen lately.
struct Delay {
  static constexpr Duration kRemembered = std::chrono::seconds(5);

  Duration length{};
  Duration lasts{};  // until it is forgotten

  [[nodiscard]] bool valid() const {
    return length >= Duration() && length <= std::chrono::days(5) && lasts >= Duration() &&
           lasts <= kRemembered;
  }
  PSET_FIELDS(length, lasts)
};

struct Delays {
  Delay reply;   // a beat's wait for its quorum
  Delay outage;  // a kernel's silence
  // These two count the coordinator's own stalls too.
  Delay quickest;  // the shortest wait of a beat, since the last stall
  Delay slowest;

  PSET_FIELDS(reply, outage, quickest, slowest)
};

class Patience {
 public:
  // `settings` must outlive it.
  explicit Patience(const Settings& settings) : settings_(settings) {}

  [[nodiscard]] const Settings& settings() const { return settings_; }
  // Call it before the others, whenever time has passed.
  void tick(Time now);
  void note_reply(Duration delay);
  void note_outage(Duration length) { note(seen_.outage, {length, Delay::kRemembered}); }
  // This daemon was stalled. Others allow for a coordinator's stall until its next prompt beat.
  void note_stall(Duration length);
  // A coordinator has worked for so long at a stretch.
  void note_overrun(Duration length);
  void adopt(const Delays& told);
  [[nodiscard]] const Delays& seen() const { return seen_; }

  // For a daemon's reply to a wave: one beat interval, to five.
  [[nodiscard]] Duration for_reply() const;
  // Before a wave is sought another way. Slow beats among prompt ones come from lost packets, which
  // another path mends, and not from load, which it would add to. So they don't lengthen this.
  [[nodiscard]] Duration for_path() const;
  // The same, as those have it who wait for this daemon, and know nothing of its stalls.
  [[nodiscard]] Duration of_others() const;
  // For a candidate, or a quorum: the election timeout, to two and a half.
  [[nodiscard]] Duration for_election() const;
  // For a coordinator's next wave: the same, but its successor must come while processes are still
  // in touch.
  [[nodiscard]] Duration for_coordinator() const;
  // What a coordinator whose kernel answers is given beyond that: mostly nothing.
  [[nodiscard]] Duration for_work() const { return 2 * overrun_.length; }
  // For a kernel that answers no probe: the ride-through, to three node timeouts; and for ARP.
  [[nodiscard]] Duration for_kernel() const;
  // The same without the ARP wait, for a kernel that is silent on a path that ARP can't block.
  [[nodiscard]] Duration for_kernel_past_arp() const;
  [[nodiscard]] static Duration longest_for_kernel(const Settings& settings) {
    return settings.with_arp(3 * settings.node_timeout);
  }
  // For a daemon that is silent or stuck, on a kernel that may be alive.
  [[nodiscard]] Duration for_daemon() const { return for_daemon(settings_); }
  [[nodiscard]] static Duration for_daemon(const Settings& settings);

 private:
  static void note(Delay& longest, Delay seen);
  // The part of beats' delay that may come from a shortage of CPU.
  [[nodiscard]] Duration load() const;
  [[nodiscard]] Duration allow_for(Duration delay) const;

  const Settings& settings_;
  Delays seen_;
  Delay stall_;
  Delay overrun_;
  Time ticked_at_{};
  bool stalled_ = false;  // since the last beat found its quorum
};

}  // namespace pset
