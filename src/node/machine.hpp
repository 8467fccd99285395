// The inside of Node: routes each event to its part, and runs the parts in order.
#pragma once

#include <optional>

#include "agreement/catch_up.hpp"
#include "agreement/election.hpp"
#include "agreement/founding.hpp"
#include "agreement/recovery.hpp"
#include "agreement/voter.hpp"
#include "node/applier.hpp"
#include "node/node.hpp"
#include "node/steward.hpp"
#include "node/tenure.hpp"
#include "node/upstream.hpp"
#include "overlay/relay.hpp"

namespace pset {

class Node::Machine {
 public:
  Machine(NodeConfig config, const Recovered& recovered, LogReader& disk, Time now);

  void receive(Time now, Address from, const Message& message);
  void link_lost(Time now, Address peer);
  [[nodiscard]] Result<> init(Time now, const Genesis& genesis, const Layout& layout,
                              Duration patience);
  void force_recovery(Time now);
  [[nodiscard]] Effects flush(Time now);
  [[nodiscard]] bool in_touch(Time now) const;
  [[nodiscard]] NodeStatus status(Time now) const;

 private:
  friend class Node;  // for the calls that go straight to one part

  void receive_wave(Time now, Address from, const Down& down);
  void follow_coordinator(Time now, Address from, const Wave& wave, uint64_t route);
  void note_launch(Time now);
  void notice_stall(Time now);
  bool step(Time now);
  void count(Time now, const Wave& wave, const Tally& tally);
  void run_role(Time now);
  [[nodiscard]] Time next_deadline(Time now) const;

  Host self_;
  Duration wall_offset_;
  uint64_t hosts_digest_;
  Outbox outbox_;
  Log log_;
  Voter voter_;
  CatchUp catch_up_;
  Election election_;
  Tree tree_;
  Relay relay_;
  Upstream upstream_;
  Applier applier_;
  Tenure tenure_;
  std::optional<Steward> steward_;
  std::optional<Founding> founding_;

  Questions questions_;  // to launch in this flush
  Effects effects_;
  Bulletin bulletin_;
  Time bulletin_at_{};
  Shortfall last_count_;  // of the last beat, or of a later failed election
  WaveId newest_;         // of the coordinator's waves
  Recovery recovery_;
  Time deadline_;
  uint64_t elections_won_ = 0;
};

}  // namespace pset
