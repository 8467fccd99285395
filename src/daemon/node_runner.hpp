// A daemon's Node, joined to its disk, its links and its processes.
#pragma once

#include "daemon/departure.hpp"
#include "daemon/disk.hpp"
#include "daemon/fence_server.hpp"
#include "daemon/heap_trimmer.hpp"
#include "daemon/local_server.hpp"
#include "daemon/mender.hpp"
#include "daemon/operations.hpp"
#include "daemon/other_runs.hpp"
#include "daemon/overrun_meter.hpp"
#include "daemon/supervisor_server.hpp"
#include "daemon/triage.hpp"
#include "directory/repair_stages.hpp"
#include "wire/flap_notices.hpp"
#include "wire/prober.hpp"
#include "wire/side_paths.hpp"
#include "wire/transport.hpp"

namespace pset {

// Whether a daemon that has stopped for this reason should start again.
[[nodiscard]] inline bool asks_for_restart(const Error& verdict) {
  return verdict.status == PSET_SUPERSEDED || verdict.status == kBetterLog;
}

class NodeRunner final : private Transport::Receiver, private Disk::Owner {
 public:
  // The logger and the counters must outlive it.
  struct Surroundings {
    uv_loop_t* loop;
    std::shared_ptr<const DaemonOptions> options;
    Logger& logger;
    admin::Counters& counters;
  };

  // Blocks while it reads the log. A disk that takes no writes is no failure.
  [[nodiscard]] static Result<std::unique_ptr<NodeRunner>> begin(const Surroundings& around,
                                                                 DirectoryLock lock);

  // Runs the node and carries out its effects. Call it before each poll, and no later than
  // deadline().
  void step(Time now);
  [[nodiscard]] Time deadline() const;
  // What nearly every step reads.
  [[nodiscard]] std::vector<Memory> hot_memory() const;

  // Why the node wants the daemon to exit, if it does. With PSET_SUPERSEDED it should put its log
  // away, and start again. With kBetterLog it should only start again.
  [[nodiscard]] const std::optional<Error>& verdict() const {
    return verdict_ ? verdict_ : disk_->better_log();
  }
  [[nodiscard]] bool is_superseded() const {
    return verdict_ && verdict_->status == PSET_SUPERSEDED;
  }
  // The daemon has been signalled. From the next step() on it may halt, unless it stays for ranks.
  void ask_to_stop();
  [[nodiscard]] bool stays_for_ranks() const { return departure_.is_put_off(); }
  // From now on step() only finishes the sends and the write under way, and records the commits.
  void halt();
  [[nodiscard]] bool quiet() const { return !disk_->busy() && transport_->drained(); }

  [[nodiscard]] Node& node() { return *node_; }
  [[nodiscard]] Operations& operations() { return *operations_; }
  [[nodiscard]] Disk& disk() { return *disk_; }
  [[nodiscard]] const Transport& transport() const { return *transport_; }
  // As far as the log tells yet.
  [[nodiscard]] const RepairStages& last_repair() const { return last_repair_; }
  // Empty, or why the node has no vote.
  [[nodiscard]] const std::string& disk_error() const { return disk_error_; }
  // As in admin::Status.
  [[nodiscard]] bool is_unsure() const { return unsure_ || is_superseded(); }
  [[nodiscard]] const std::optional<admin::EndNearby>& end_nearby() const { return end_nearby_; }
  [[nodiscard]] bool next_run_shows() const { return next_run_shows_; }
  [[nodiscard]] Index last_read(ProcessId spare) const {
    return local_ ? local_->last_read(spare) : Index();
  }
  void note_next_run() { next_run_shows_ = true; }

 private:
  explicit NodeRunner(const Surroundings& around);

  [[nodiscard]] Result<> listen();
  [[nodiscard]] Result<> read_log(DirectoryLock lock);
  [[nodiscard]] Result<> serve_processes();

  void on_message(Time now, Address from, std::string_view body) override;
  void on_arriving(Time now, Address from, uint64_t topic) override;
  void on_link_lost(Time now, Address peer) override;
  void on_carrier_returned() override;
  [[nodiscard]] bool on_packet(std::string_view packet) override {
    return side_paths_.receive(packet) || flap_notices_.receive(packet);
  }
  [[nodiscard]] Duration ride_through() const override { return node_->settings().ride_through(); }
  void on_bad_input(Address from, const Error& error) override;
  void on_probed(const Prober::Answer& answer);
  void on_side_news(Address peer, SideNews news);
  void on_flap_notice(Address peer, Duration ago);
  void on_written() override;
  void on_disk_failed(const Error& error, bool lost) override;
  void on_compacted(Result<Compaction> done) override;

  void flush_node(Time now);
  void send(Time now, const std::vector<Send>& sends);
  void pace_copies(const Message& message);
  void probe(Time now, Address target);
  void withdraw_entries(Address peer, const Message& message);
  void watch_work(Time began);
  void watch_vote(Time now);
  void watch_run(Time now, const Effects& effects);
  void note_repairs(const Entry& entry);
  void note_disk_error(Time now, std::string cause);

  Surroundings around_;
  OtherRuns other_runs_{*around_.options->left_runs, around_.logger};
  std::unique_ptr<Disk> disk_;
  std::optional<Node> node_;
  std::optional<Operations> operations_;
  std::unique_ptr<Transport> transport_;
  Triage triage_;
  Prober prober_;
  SidePaths side_paths_;
  FlapNotices flap_notices_;
  std::unique_ptr<LocalServer> local_;
  std::optional<FenceServer> fences_;
  Departure departure_;
  std::optional<SupervisorServer> supervisors_;
  Mender mender_;
  HeapTrimmer heap_;
  OverrunMeter meter_;
  std::string body_;  // of the message being sent
  std::string disk_error_;
  RepairStages last_repair_;
  std::optional<Error> verdict_;
  std::optional<admin::EndNearby> end_nearby_;
  bool next_run_shows_ = false;
  bool contested_ = false;  // the directory was, at the start
  bool unsure_ = false;
  bool halted_ = false;
  bool news_ = false;  // the node has had an event since its last flush
};

}  // namespace pset
