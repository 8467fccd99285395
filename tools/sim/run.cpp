#include "sim/run.hpp"
#include "node/parting.hpp"

#include "base/arp.hpp"
#include "sim/faults.hpp"
#include "sim/last_blow.hpp"
#include "sim/violation.hpp"

namespace pset::sim {
namespace {

constexpr Duration kHealingLimit = 10s;
constexpr uint32_t kLargeJob = 1000;  // nodes

uint32_t draw_nodes(Random& random) {
  const uint64_t per_mille = random.below(1000);
  if (per_mille < 12) return random.between(101, 200);
  if (per_mille < 30) return random.between(31, 100);
  if (per_mille < 130) return random.between(10, 30);
  return random.pick({1, 2, 3, 3, 3, 4, 5, 5, 5, 6, 7, 7, 8, 9});
}

Shape draw_shape(uint64_t seed, const RunOptions& options) {
  Random random(~seed);
  Shape shape;
  shape.nodes = options.nodes.value_or(draw_nodes(random));
  shape.settings.fanout = options.fanout.value_or(
      shape.nodes < 10 ? random.pick({2, 2, 2, 3, 4, 16}) : random.pick({2, 3, 4, 8, 16}));
  shape.nodes_per_rack = random.pick({0, 1, 2, 3, 13});
  shape.settings.burst_quiet = random.pick<Duration>({0s, 300ms, 300ms});
  shape.settings.process_timeout = random.pick<Duration>({1s, 5s});
  shape.latency = random.spread(20us, 1ms);
  shape.sync_time = random.spread(50us, 10ms);
  shape.loop_time = random.spread(5us, 500us);
  shape.wall_skew = random.pick<Duration>({0s, 50ms, 1h});
  shape.cold_reads = random.chance(0.3);
  shape.boot_ids = random.chance(0.5);
  shape.tethers = random.chance(0.5);
  shape.unwritten_bytes = random.pick<size_t>({200, 1000, kUnwrittenBytes});
  if (random.chance(0.8)) {
    shape.compaction = {.period_bytes = random.pick<size_t>({1, 200, 200, 1000}),
                        .snapshot_share = SIZE_MAX,
                        .spread = random.pick<Duration>({0s, 20ms, 1s}),
                        .part_bytes = random.pick<size_t>({400, 1 << 18}) * (1 + shape.nodes / 10)};
  }
  if (random.chance(0.5)) shape.settings.retire_after = 1s;
  shape.reinstate = random.chance(0.5);
  if (random.chance(0.5)) shape.settings.arp_wait = kArpRetry;
  shape.has_arp = random.chance(0.9);
  shape.nodes_per_link = random.pick<uint32_t>({0, 3, 5, kMaxNodes, kMaxNodes, kMaxNodes});
  shape.no_link_local_every = random.pick({0, 0, 0, 3});
  shape.has_broadcasts = shape.nodes % 2 == 0;  // or else side paths must do without notices
  shape.quiet_work = random.pick<size_t>({0, 1, Pace::kQuietWork});
  shape.leases = random.chance(0.85);
  if (shape.nodes >= kLargeJob) {
    shape.compaction = {};  // a snapshot for each entry costs the square of the nodes
    shape.shares_rosters = true;
  }
  return shape;
}

class Run {
 public:
  Run(uint64_t seed, const RunOptions& options)
      : cluster_(seed, draw_shape(seed, options), options.trace) {
    if (!options.faults.empty()) faults_.draw_only(options.faults);
  }

  RunReport play() {
    RunReport report{.nodes = cluster_.shape().nodes};
    try {
      begin_job();
      suffer();
      if (random_.chance(0.3)) {
        leave_only_a_majority();
      } else if (random_.chance(0.25)) {
        recover_from_blackout();
      }
      heal();
      if (random_.chance(0.2)) {
        end_job();
      } else if (random_.chance(0.5) && faults_.roster_settled()) {
        strike_last_blow(cluster_, population_, workload_);
      }
    } catch (const BeyondTheBound&) {
      timeline_.trace("phase", "a recovery goes without too many daemons");
      report.cut_short = true;
    } catch (const std::exception& error) {
      cluster_.trace_state();
      timeline_.trace("FAILED", "{}", error.what());
      report.failure = fmt::format("{} (at {:.6f} s)", error.what(),
                                   seconds(timeline_.now().time_since_epoch()));
    }
    report.faults = faults_.count();
    report.oustings = cluster_.leases().judged();
    report.commits = cluster_.ledger().last().value;
    return report;
  }

 private:
  // Some jobs begin without a few of their hosts, which come later.
  void begin_job() {
    const Shape& shape = cluster_.shape();
    timeline_.trace("phase", "begin: {} nodes, fan-out {}, process timeout {} s", shape.nodes,
                    shape.settings.fanout, seconds(shape.settings.process_timeout));
    const size_t absent = random_.chance(0.1) ? random_.between(0, (shape.nodes - 1) / 3) : 0;
    const Machines present = random_.sample(cluster_.all_but({}), shape.nodes - absent);
    for (const Machine machine : present) cluster_.daemon(machine).start();
    timeline_.run_for(random_.spread(100us, 500ms));
    if (random_.chance(0.15)) {
      operator_.init_at_once(random_.sample(present, 3), workload_.layout());
    } else {
      cluster_.init(present.front(), workload_.layout());
    }
    for (const Machine machine : cluster_.all_but(present)) {
      timeline_.after(random_.between(0s, 1s), [=, this] { cluster_.daemon(machine).start(); });
    }
    workload_.begin();
  }

  void suffer() {
    timeline_.trace("phase", "faults");
    faults_.begin();
    timeline_.run_for(random_.between(2s, 10s));
    faults_.stop();
  }

  // A bare majority in good standing must go on by itself, wherever the relays are.
  void leave_only_a_majority() {
    Machines sound = cluster_.voters();
    const size_t majority = majority_of(sound.size());
    std::erase_if(sound, [&](Machine machine) {
      const Daemon& daemon = cluster_.daemon(machine);
      // One that has not heard that a roster change is committed needs the old roster too.
      return !daemon.awake() || !daemon.status().good_standing || is_absent(machine) ||
             daemon.disk_lost() || daemon.node().roster().voters() != roster().voters() ||
             daemon.node().roster().absent() != roster().absent();
    });
    if (sound.size() < majority || !faults_.roster_settled()) return;
    sound = random_.sample(sound, sound.size());
    std::stable_partition(sound.begin(), sound.end(), [&](Machine machine) {
      return cluster_.daemon(machine).status().children == 0;
    });
    sound.resize(majority);

    timeline_.trace("phase", "only a majority");
    population_.excuse_all();
    faults_.calm(sound);
    cluster_.isolate(sound);
    require(timeline_.run_until(workload_.probe(random_.pick(sound)), kHealingLimit),
            "a connected majority in good standing does not serve");
    if (random_.chance(0.5)) bury_all_but(sound);
  }

  void bury_all_but(const Machines& survivors) {
    std::optional<ProcessId> dead;
    const auto buried = [&] {
      dead = population_.member([&](const Program& program) {
        return !program.alive() || std::ranges::count(survivors, program.machine()) == 0;
      });
      return !dead;
    };
    limit_ = timeline_.now() + kHealingLimit;
    const bool in_time = run_unheld(survivors, buried);
    require(in_time, "dead p{} stays in the job", dead.value_or(ProcessId()).value);
  }

  // Some never come back from a power cut, and the operator's word must bring the job back without
  // them, however slow the disks are.
  void recover_from_blackout() {
    // Otherwise an old disk might know another roster.
    if (!faults_.roster_settled() || cluster_.ledger().electorates().size() > 1) return;
    const Machines& voters = cluster_.voters();
    const Machines back =
        random_.sample(voters, random_.between(majority_of(voters.size()), voters.size()));
    const auto counts = [&](Machine machine) {
      return !cluster_.ledger().absent_or_nearly().test(NodeId(machine));
    };
    const size_t present = std::ranges::count_if(back, counts);
    if (present < majority_of(voters.size()) ||
        !faults_.bound().allows_recovery_without(cluster_.all_but(back))) {
      return;
    }

    timeline_.trace("phase", "recovery of n{}", format_ranges(to_runs(back)));
    population_.excuse_all();
    faults_.calm(cluster_.all_but({}));
    const Duration sync_time = random_.chance(0.3) ? random_.spread(100ms, 1500ms) : 1ms;
    for (Daemon& daemon : cluster_.daemons()) daemon.crash(Daemon::Exit::kPowerLost);
    for (const Machine machine : back) {
      cluster_.daemon(machine).set_sync_time(sync_time);
      cluster_.daemon(machine).start();
    }
    timeline_.run_for(random_.between(0s, 1s));
    const auto patient = std::make_shared<bool>(true);
    operator_.recover(back.front(), [patient] { return *patient; });
    const bool recovered = timeline_.run_until([&] { return operator_.is_back(back.front()); },
                                               kHealingLimit + 20 * sync_time);
    require(recovered, "a forced recovery does not bring the job back");
    *patient = false;
  }

  // Runs until `done`, or until limit_. A hold, which may have been long on its way, is released,
  // and the time starts again from there.
  [[nodiscard]] bool run_unheld(const Machines& reachable, const std::function<bool()>& done) {
    const auto interrupted = [&] { return cluster_.held() || done(); };
    while (timeline_.run_until(interrupted, limit_ - timeline_.now(), 50ms)) {
      if (!cluster_.held()) return true;
      operator_.release(reachable, limit_ - timeline_.now());
      limit_ = timeline_.now() + kHealingLimit;
    }
    return false;
  }

  [[nodiscard]] const Roster& roster() { return cluster_.ledger().roster(); }

  [[nodiscard]] bool is_absent(Machine machine) {
    const Daemon& daemon = cluster_.daemon(machine);
    const auto seat = daemon.running() ? daemon.status().self : std::nullopt;
    return seat && cluster_.ledger().absent_or_nearly().test(*seat);
  }

  void heal() {
    timeline_.trace("phase", "healed");
    workload_.stop();
    faults_.calm(cluster_.all_but({}));
    for (Daemon& daemon : cluster_.daemons()) daemon.start();
    workload_.refill(0);  // the start-up limit runs only once some rank has attached
    limit_ = timeline_.now() + kHealingLimit;
    converge();
    const Machine machine = faults_.draw_stayer();
    require(timeline_.run_until(workload_.probe(machine), limit_ - timeline_.now()),
            "after the heal, n{} can't publish and read", machine);
    converge();
    for (const Machine voter : cluster_.voters()) {
      cluster_.sets().check(cluster_.daemon(voter).node().directory().view());
    }
  }

  [[nodiscard]] bool has_seatless_host() {
    return std::ranges::any_of(cluster_.all_but({}), [&](Machine machine) {
      const auto seat = roster().seat_at(address_of(machine));
      return seat && !roster().voters().test(*seat);
    });
  }

  void end_job() {
    timeline_.trace("phase", "end");
    workload_.end_job(faults_.draw_stayer());
    const auto over = [&] { return cluster_.select(&Daemon::running).empty(); };
    // Daemons wait in vain for a node that has lost its seat and has taken no other.
    // They would have waited for the shortest time anyway.
    const Duration in_vain = Parting::kLongest - Parting::kShortest;
    const bool stopped = timeline_.run_until(over, kHealingLimit, 50ms) ||
                         (has_seatless_host() && timeline_.run_until(over, in_vain, 50ms));
    require(stopped, "a daemon outlives the job");
  }

  // A delayed request can seat a daemon that has since exited as retired. It is started like any
  // other that is down, but only once: a second exit has no excuse.
  void start_late_joiners() {
    for (const Machine voter : cluster_.voters()) {
      Daemon& daemon = cluster_.daemon(voter);
      if (daemon.running() || !cluster_.was_retired(voter)) continue;
      if (started_late_.insert(voter).second) daemon.start();
    }
  }

  void converge() {
    std::optional<std::string> reason;
    const auto agreed = [&] {
      start_late_joiners();
      reason = cluster_.disagreement();
      if (!reason) reason = population_.disagreement();
      if (!reason) reason = workload_.unfinished();
      const auto lacks_lease = [](const Daemon& daemon) {
        return daemon.running() && daemon.node().lease().until <= daemon.now();
      };
      if (!reason && !cluster_.select(lacks_lease).empty()) reason = "a daemon has no lease";
      return !reason;
    };
    const bool converged = run_unheld({faults_.draw_stayer()}, agreed);
    require(converged, "no convergence after the heal: {}", reason.value_or(""));
  }

  Cluster cluster_;
  Population population_{cluster_};
  Workload workload_{cluster_, population_};
  Operator operator_{cluster_};
  Faults faults_{cluster_, population_, workload_, operator_};
  Time limit_;
  std::set<Machine> started_late_;
  Random& random_ = cluster_.random();
  Timeline& timeline_ = cluster_.timeline();
};

}  // namespace

std::vector<std::string> fault_names() { return Faults::names(); }

RunReport run_seed(uint64_t seed, const RunOptions& options) { return Run(seed, options).play(); }

}  // namespace pset::sim
