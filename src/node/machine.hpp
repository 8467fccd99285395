// The inside of Node: routes each event to its part, and runs the parts in order.
#pragma once

#include <optional>

#include "agreement/catch_up.hpp"
#include "agreement/election.hpp"
#include "agreement/founding.hpp"
#include "agreement/recovery.hpp"
#include "agreement/voter.hpp"
#include "node/applier.hpp"
#include "node/checkup.hpp"
#include "node/clock_lead.hpp"
#include "node/coordinator.hpp"
#include "node/enrolment.hpp"
#include "node/freshness.hpp"
#include "node/keepalive.hpp"
#include "node/lease_extensions.hpp"
#include "node/lease_holder.hpp"
#include "node/lookout.hpp"
#include "node/node.hpp"
#include "node/ousted_leases.hpp"
#include "node/roster_dates.hpp"
#include "node/running_clock.hpp"
#include "node/upstream.hpp"
#include "overlay/relay.hpp"

namespace pset {

class Node::Machine {
 public:
  Machine(NodeConfig config, const Recovered& recovered, LogReader& disk, Time now);

  // The daemon runs at the time `real`. Returns its running time, which all the parts go by.
  Time enter(Time real);
  void receive(Time now, Address from, const Message& message);
  void arriving(Time now, Address from, Topic topic);
  void overran(Duration length);
  void hasten_borrowing();
  void link_lost(Time now, Address peer);
  [[nodiscard]] Result<> init(const Genesis& genesis, const Layout& layout, Duration wait);
  void told_dead(Time now, const Bitmap& nodes);
  void force_recovery(Time now);
  [[nodiscard]] Effects flush(Time now);

  // A daemon that has stalled is out of touch, whatever the cause. So these take the real time.
  [[nodiscard]] bool in_touch(Time real) const;
  [[nodiscard]] NodeStatus status(Time real) const;

 private:
  friend class Node;  // for the calls that go straight to one part

  void receive_wave(Time now, Address from, const Down& down);
  void follow_coordinator(Time now, Address from, const Wave& wave);
  void note_count(Time now, Shortfall count);
  void hear_alarm(const Wave& wave);
  void note_vote(const Wave& wave);
  void pull_from_one_of(Time now, const Bitmap& seats);
  void look_out(Time now);
  void check_coordinator(Time now);
  void deny_lapse();
  void drop_lapse(Address peer);
  void take_office(Time now, const Tally& votes);
  [[nodiscard]] bool in_touch() const { return in_touch(clock_.real()); }
  // The coordinator, if it has been heard so lately.
  [[nodiscard]] std::optional<NodeId> heard_within(Time real, Duration span) const;
  [[nodiscard]] Duration wall_time() const {
    return clock_.real().time_since_epoch() + wall_offset_;
  }
  bool step(Time now);
  void count(Time now, const Wave& wave, const Tally& tally);
  void run_role(Time now);
  [[nodiscard]] Time next_deadline(Time now) const;

  Host self_;
  Duration wall_offset_;
  Family leased_family_;
  std::optional<size_t> quiet_work_;
  Outbox outbox_;
  Log log_;
  RunningClock clock_;
  Patience patience_;
  Voter voter_;
  CatchUp catch_up_;
  Election election_;
  Tree tree_;
  Relay relay_;
  Applier applier_;
  Compactor compactor_;
  Upstream upstream_;
  Freshness freshness_;
  LeaseHolder lease_;
  LeaseExtensions extensions_;
  OustedLeases ousted_;
  RosterDates roster_dates_;
  Enrolment enrolment_;
  Lookout lookout_;
  Keepalive keepalive_;
  Checkup checkup_;
  std::optional<Coordinator> coordinator_;
  std::optional<Founding> founding_;

  Questions questions_;  // to start in this flush
  Effects effects_;
  ClockLead clock_lead_;
  Bulletin bulletin_;
  Time bulletin_at_{};
  Shortfall last_count_;  // of the last beat, or of a later failed election
  Time counted_at_{};
  WaveId newest_;  // of the coordinator's waves
  Recovery recovery_;
  AssentGate gate_;
  uint64_t elections_won_ = 0;
};

}  // namespace pset
