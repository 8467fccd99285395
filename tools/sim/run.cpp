#include "sim/run.hpp"

#include "sim/faults.hpp"
#include "sim/violation.hpp"

namespace pset::sim {
namespace {

constexpr Duration kHealingLimit = 10s;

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
  return shape;
}

class Run {
 public:
  Run(uint64_t seed, const Shape& shape, std::ostream* trace) : cluster_(seed, shape, trace) {}

  RunReport play() {
    RunReport report{.nodes = cluster_.shape().nodes};
    try {
      begin_job();
      suffer();
      if (random_.chance(0.3)) leave_only_a_majority();
      heal();
      if (random_.chance(0.2)) end_job();
    } catch (const std::exception& error) {
      cluster_.trace_state();
      timeline_.trace("FAILED", "{}", error.what());
      report.failure = fmt::format("{} (at {:.6f} s)", error.what(),
                                   seconds(timeline_.now().time_since_epoch()));
    }
    report.faults = faults_.count();
    report.commits = cluster_.ledger().last().value;
    return report;
  }

 private:
  // Some jobs begin without a few of their hosts, which come later.
  void begin_job() {
    const Shape& shape = cluster_.shape();
    timeline_.trace("phase", "begin: {} nodes, fan-out {}", shape.nodes, shape.settings.fanout);
    const size_t absent = random_.chance(0.1) ? random_.between(0, (shape.nodes - 1) / 3) : 0;
    const Machines present = random_.sample(cluster_.all_but({}), shape.nodes - absent);
    for (const Machine machine : present) cluster_.daemon(machine).start();
    timeline_.run_for(random_.spread(100us, 500ms));
    cluster_.init(present.front(), workload_.layout());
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
    const Roster& roster = cluster_.ledger().roster();
    std::erase_if(sound, [&](Machine machine) {
      const Daemon& daemon = cluster_.daemon(machine);
      // One that has not heard that a roster change is committed needs the old roster too.
      return !daemon.awake() || !daemon.status().good_standing || is_absent(machine) ||
             daemon.node().roster().voters() != roster.voters() ||
             daemon.node().roster().absent() != roster.absent();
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
  }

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
    const Time limit = timeline_.now() + kHealingLimit;
    converge(limit);
    const Machine machine = faults_.draw_stayer();
    require(timeline_.run_until(workload_.probe(machine), limit - timeline_.now()),
            "after the heal, n{} can't publish and read", machine);
    converge(limit);
    for (const Machine voter : cluster_.voters()) {
      cluster_.sets().check(cluster_.daemon(voter).node().directory().view());
    }
  }

  void end_job() {
    timeline_.trace("phase", "end");
    workload_.end_job(faults_.draw_stayer());
    const auto over = [&] { return cluster_.select(&Daemon::running).empty(); };
    require(timeline_.run_until(over, kHealingLimit, 50ms), "a daemon outlives the job");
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

  void converge(Time limit) {
    std::optional<std::string> reason;
    const auto agreed = [&] {
      start_late_joiners();
      reason = cluster_.disagreement();
      if (!reason) reason = population_.disagreement();
      if (!reason) reason = workload_.unfinished();
      return !reason;
    };
    const bool converged = timeline_.run_until(agreed, limit - timeline_.now(), 50ms);
    require(converged, "no convergence after the heal: {}", reason.value_or(""));
  }

  Cluster cluster_;
  Population population_{cluster_};
  Workload workload_{cluster_, population_};
  Faults faults_{cluster_, population_, workload_};
  std::set<Machine> started_late_;
  Random& random_ = cluster_.random();
  Timeline& timeline_ = cluster_.timeline();
};

}  // namespace

RunReport run_seed(uint64_t seed, const RunOptions& options) {
  return Run(seed, draw_shape(seed, options), options.trace).play();
}

}  // namespace pset::sim
