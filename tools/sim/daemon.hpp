// One machine's psetd: the real Node and Desk, with a simulated event loop, disk and clock.
#pragma once

#include <memory>
#include <set>

#include "node/node.hpp"
#include "sim/clock.hpp"
#include "sim/disk.hpp"
#include "sim/local_links.hpp"
#include "sim/network.hpp"
#include "sim/side_paths.hpp"
#include "sim/slow_link.hpp"
#include "sim/standby_links.hpp"

namespace pset::sim {

class Cluster;

// Instants in a daemon's work at which a fault can be aimed.
enum class Moment : uint8_t {
  kRound,
  kRosterChange,
  kElection,
  kSynced,
  kApplied,
  kStarted,
  kCompaction,
  kAlarm
};
constexpr Moment kMoments[] = {Moment::kRound,      Moment::kRosterChange, Moment::kElection,
                               Moment::kSynced,     Moment::kApplied,      Moment::kStarted,
                               Moment::kCompaction, Moment::kAlarm};

// What becomes of a probe of a daemon's port. The daemons' own links are not affected.
enum class Port : uint8_t {
  kHonest,
  kDropping,   // a firewall drops it
  kResetting,  // a firewall refuses it, even when the machine has no power
  kSquatted,   // something else accepts it when the daemon is gone
  kTardy       // the answer is true, but up to several seconds old
};
constexpr Port kLyingPorts[] = {Port::kDropping, Port::kResetting, Port::kSquatted, Port::kTardy};

class Daemon : private LogReader {
 public:
  enum class Exit : uint8_t {
    kKilled,    // peers see their links reset, and a write under way may survive
    kPowerLost  // in silence
  };

  Daemon(Cluster& cluster, Machine machine, Host host);

  void start();
  void crash(Exit how);
  // A loss of power that its processes do not outlive. The daemon is not started again.
  void reboot();
  void pause();
  void resume();
  void set_sync_time(Duration typical) { sync_time_ = typical; }
  // While it is full, each write fails.
  void set_disk_full(bool full) { disk_full_ = full; }
  // While it hangs, no write ends.
  void set_disk_hung(bool hung);
  // Deletes the log under a daemon that is awake, which notices at once.
  void delete_log();
  void set_port(Port port) { port_ = port; }
  // A firewall drops all new connections to it: probes, and links too.
  void set_firewall(bool on) { firewall_ = on; }
  void skew_clock(int64_t rate, Duration jump);
  void reset_links();

  // Runs `event` in the daemon's loop: now, or after a pause. It is dropped if the daemon is down.
  template <class Event>
  void post(Event event) {
    if (!running()) return;
    if (paused_) return void(backlog_.emplace_back(std::move(event)));
    event();
    wake();
  }

  [[nodiscard]] Machine machine() const { return machine_; }
  [[nodiscard]] const std::string& name() const { return host_.name; }
  [[nodiscard]] bool running() const { return node_ != nullptr; }
  [[nodiscard]] bool awake() const { return running() && !paused_; }
  [[nodiscard]] Node& node() const { return *node_; }
  [[nodiscard]] LocalLinks& local() const { return *local_; }
  [[nodiscard]] Incarnation incarnation() const { return incarnation_; }
  [[nodiscard]] NodeStatus status() const { return node_->status(now()); }
  [[nodiscard]] BootId boot() const;
  [[nodiscard]] Port port() const { return port_; }
  [[nodiscard]] SlowLink& link() { return link_; }
  [[nodiscard]] SidePaths& side_paths() { return side_paths_; }
  // Whether its kernel answers a probe of its link-local address.
  [[nodiscard]] bool answers_knocks() const {
    return powered_ && !firewall_ && port_ != Port::kDropping;
  }
  [[nodiscard]] Disk& disk() { return disk_; }
  [[nodiscard]] const Clock& clock() const { return clock_; }
  [[nodiscard]] Time now() const;  // by this machine's clock
  void deliver(Machine from, const Message& message);
  // Sent and received.
  [[nodiscard]] uint64_t messages() const { return messages_; }

  // Whether the disk counts against the bound on lost disks: it is new, or has been emptied, rolled
  // back or damaged, and its daemon has not been in good standing since, with that synced.
  [[nodiscard]] bool disk_lost() const { return disk_lost_; }
  void mark_disk_lost() { disk_lost_ = true; }

 private:
  [[nodiscard]] Result<EntryPointer> read(Index index) override;
  [[nodiscard]] Result<IndexedEntry> read_archive(Index after) override;
  [[nodiscard]] Result<SnapshotPart> read_snapshot(uint32_t part) override;
  [[nodiscard]] Result<> bring_in(uint64_t page);
  void wake();
  void step();
  void check_progress(Time deadline);
  void send(Send send);
  void transmit(Machine peer, Message message);
  void transmit_piece(Machine peer, Topic topic);
  [[nodiscard]] bool has_link(Machine peer) const;
  // False if there is none, and none can be opened.
  [[nodiscard]] bool use_link(Machine peer);
  void retry_link(Machine peer);
  void tend_standby(Machine peer);
  // Its daemon runs, and no cut lies between.
  [[nodiscard]] bool reaches(Machine peer) const;
  void probe(Machine peer);
  [[nodiscard]] std::optional<Probed> answer_probe() const;
  void lose_link(Machine peer);
  void begin_write(Write write);
  void compact(const CompactionOrder& order);
  void finish_write();
  void give_up_write();
  void sync();
  void exit(const Error& reason);

  Cluster& cluster_;
  Timeline& timeline_;
  Machine machine_;
  Host host_;
  Clock clock_;
  Disk disk_;
  Alarm alarm_;
  SlowLink link_;
  SidePaths side_paths_{cluster_, machine_};
  Duration sync_time_;
  bool disk_full_ = false;
  bool disk_hung_ = false;
  bool disk_lost_ = true;
  bool powered_ = true;
  uint64_t writes_ = 0;  // begun or given up
  BootId boot_{1};
  Tethers tethers_;
  Port port_ = Port::kHonest;
  bool firewall_ = false;
  uint64_t messages_ = 0;

  // Of this incarnation.
  Incarnation incarnation_;
  std::unique_ptr<Node> node_;
  std::unique_ptr<LocalLinks> local_;
  bool paused_ = false;
  std::vector<Timeline::Action> backlog_;
  bool write_hangs_ = false;  // it would have ended by now
  std::set<Machine> peers_;
  struct OpenLink {
    Incarnation peer;
    Time used_at;  // and acknowledged
    // While a cut has stalled it: when TCP first and last sent what it holds.
    Time stalled_at = kNever;
    Time tried_at{};
  };
  std::map<Machine, OpenLink> links_;
  StandbyLinks standbys_{cluster_, machine_};
  std::map<uint64_t, bool> pages_;  // of the log, that it has asked for: whether each has come
  Index applied_;
  uint32_t hurried_steps_ = 0;
};

}  // namespace pset::sim
