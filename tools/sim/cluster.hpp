// A whole simulated job's daemons, their network, and the truth that they are checked against.
#pragma once

#include <deque>

#include "sim/daemon.hpp"
#include "sim/lease_check.hpp"
#include "sim/ledger.hpp"
#include "sim/set_model.hpp"

namespace pset::sim {

struct Shape {
  uint32_t nodes = 3;
  uint32_t nodes_per_rack = 0;  // 0: racks are unknown
  Settings settings;
  Duration latency = 50us;    // of a link, one way; some take up to twice this
  Duration sync_time = 1ms;   // from half to twice this
  Duration loop_time = 30us;  // at most, from an event to the flush after it
  Duration wall_skew{};       // at most, between wall clocks
  bool cold_reads = false;    // the first read of a part of the log finds it not in memory
  bool boot_ids = false;
  bool tethers = false;    // a restarted daemon learns from the kernel which processes have died
  bool reinstate = false;  // a retired node whose disk is emptied joins again
  size_t unwritten_bytes = kUnwrittenBytes;
  CompactionPolicy compaction;
  bool has_arp = true;
  uint32_t nodes_per_link = 0;       // so many machines in a row share a link; 0: none do
  uint32_t no_link_local_every = 0;  // the last of so many in a row has no IPv6; 0: all have
  bool has_broadcasts = false;       // links pass them, and so notices of flaps
  bool shares_rosters = false;       // or else memory grows with the square of the nodes
  size_t quiet_work = Pace::kQuietWork;
  bool leases = true;  // processes count as launchers' slots, whose leases are awaited and checked
  // Daemons share what they can, and nothing is checked that would cost each of them the whole job.
  bool giant = false;
};

class Cluster {
 public:
  // No daemon runs yet. `trace` may be null.
  Cluster(uint64_t seed, const Shape& shape, std::ostream* trace);

  // Begins `pset init` on a running daemon. False if that is refused at once.
  bool begin_init(Machine machine, const Layout& layout);
  // Runs it to its end.
  void init(Machine machine, const Layout& layout);
  // A machine that is not in the host list. Its daemon joins when started.
  Daemon& add_machine();
  // Asks once, through a running daemon.
  void retire(Machine through, const Machines& machines);
  // Only `pset recover` can make versions skip, since a simulated disk shows no torn record.
  void note_forced_recovery() { may_skip_ = true; }

  Network::CutId cut(const Machines& from, const Machines& to, bool both_ways = true);
  Network::CutId isolate(const Machines& side) { return cut(side, all_but(side)); }
  // The machine loses its carrier for `length`. What it sends to the machines that it has
  // `written_to` meanwhile is lost for `unresolved_for` in all, unless it goes by a side path.
  void flap(Machine machine, Duration length, const Machines& written_to, Duration unresolved_for);
  void mend(Network::CutId cut);
  void mend_all();

  [[nodiscard]] size_t size() const { return daemons_.size(); }
  [[nodiscard]] Daemon& daemon(Machine machine) { return daemons_[machine]; }
  [[nodiscard]] std::deque<Daemon>& daemons() { return daemons_; }
  [[nodiscard]] Machines select(const std::function<bool(const Daemon&)>& wanted) const;
  [[nodiscard]] Machines all_but(const Machines& excluded) const;
  [[nodiscard]] const Machines& voters() const { return ledger_.electorates().back(); }
  // By an operator.
  [[nodiscard]] bool was_retired(Machine machine) const;
  // Whether a run is long enough for a seat to expire; and the roster has one to spare now.
  [[nodiscard]] bool has_quick_expiry() const { return shape_.settings.retire_after < 1min; }
  [[nodiscard]] bool can_expire() const {
    return has_quick_expiry() && ledger_.roster().surplus() > 0;
  }
  // The running daemon that takes itself for coordinator in the highest term.
  [[nodiscard]] std::optional<Machine> coordinator() const;
  // Why the daemons have not all agreed on one coordinator and log; nothing if they have.
  [[nodiscard]] std::optional<std::string> disagreement() const;
  void trace_state() const;
  // Whether no path has led between `machine` and a majority at any time since `since`. It may say
  // no when unsure.
  [[nodiscard]] bool in_minority_since(Machine machine, Time since) const;

  [[nodiscard]] const Shape& shape() const { return shape_; }
  [[nodiscard]] Random& random() { return random_; }
  [[nodiscard]] Timeline& timeline() { return timeline_; }
  [[nodiscard]] Network& network() { return network_; }
  [[nodiscard]] Ledger& ledger() { return ledger_; }
  [[nodiscard]] LeaseCheck& leases() { return leases_; }
  [[nodiscard]] const SetModel& sets() const { return sets_; }

  // Whether a `pset hold` is in force.
  [[nodiscard]] bool held() const { return held_; }

  // Called in the middle of a daemon's step: they may look, and schedule, but not act.
  std::function<void(Moment, Machine)> on_moment;
  std::function<void(const Change&)> on_change;  // when it is first applied anywhere
  std::function<void(const Message&)> on_send;

  // ---- For daemons ----
  void configure(NodeConfig& config);
  void applied(Machine machine, const Applied& applied);
  void reached(Moment moment, Machine machine) const;
  void reach_changed() { reach_changed_ = timeline_.now(); }

 private:
  [[nodiscard]] Host make_host(Machine machine) const;
  [[nodiscard]] Roster shared_roster(const Roster& before, Index index, const RosterChange& change);

  Shape shape_;
  Random random_;
  Timeline timeline_;
  Network network_;
  Ledger ledger_;
  SetModel sets_;
  LeaseCheck leases_;
  bool held_ = false;
  bool may_skip_ = false;
  size_t retired_ = 0;  // seats, by operators
  std::vector<Host> first_hosts_;
  std::shared_ptr<AppliedDirectory> directory_ = std::make_shared<AppliedDirectory>();  // a giant's
  std::map<std::pair<Index, uint64_t>, Roster> rosters_;
  std::deque<Daemon> daemons_;
  Time reach_changed_{};  // the last cut, mend, start, crash, pause, skew or roster change
};

}  // namespace pset::sim
