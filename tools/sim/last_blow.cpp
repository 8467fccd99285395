#include "sim/last_blow.hpp"

#include "sim/violation.hpp"

namespace pset::sim {
namespace {

enum class Blow : uint8_t { kCrash, kFreeze, kPowerOff, kKillDaemon, kFreezeDaemon, kNarrowPath };
constexpr const char* kBlowNames[] = {"a crash",         "a freeze",        "a power cut",
                                      "a killed daemon", "a frozen daemon", "a narrow path"};

// From the blow to the verdict.
Duration patience_for(Blow blow, const Settings& settings) {
  return blow == Blow::kCrash ? Duration() : 8s + settings.process_timeout;
}

// For a beat, the wait for further deaths, an election, and their rounds.
Duration slack_for(const Shape& shape) { return 1s + 20 * (shape.sync_time + shape.latency); }

}  // namespace

void strike_last_blow(Cluster& cluster, Population& population, Workload& workload) {
  Random& random = cluster.random();
  Timeline& timeline = cluster.timeline();
  const Machines voters = random.sample(cluster.voters(), cluster.voters().size());
  const Machine machine =
      random.chance(0.3) ? cluster.coordinator().value_or(voters[0]) : voters[0];
  Program* const victim = population.any_on(machine);
  if (!victim) return;
  const auto blow = static_cast<Blow>(random.below(voters.size() < 3 ? 2 : 5));
  const char* const name = kBlowNames[static_cast<size_t>(blow)];
  timeline.trace("phase", "last blow: {} on n{}", name, machine);

  const bool whole_node = blow != Blow::kCrash && blow != Blow::kFreeze;
  if (whole_node) population.excuse(machine);
  Daemon& daemon = cluster.daemon(machine);
  switch (blow) {
    case Blow::kCrash:
      victim->kill();
      break;
    case Blow::kFreeze:
      victim->pause();
      break;
    case Blow::kPowerOff:
      daemon.crash(Daemon::Exit::kPowerLost);
      population.kill_processes(machine);
      break;
    case Blow::kKillDaemon:
      daemon.crash(Daemon::Exit::kKilled);
      break;
    case Blow::kFreezeDaemon:
      daemon.pause();
      break;
    case Blow::kNarrowPath:
      cluster.network().set_narrow(machine, true);
      std::ignore = workload.probe(voters[voters[0] == machine ? 1 : 0]);
      break;
  }

  const auto struck = [&](const Program& program) {
    return whole_node ? program.machine() == machine : &program == victim;
  };
  // A hold that was long on its way ends the test.
  const auto over = [&] { return cluster.held() || !population.member(struck); };
  const Duration limit = patience_for(blow, cluster.shape().settings) + slack_for(cluster.shape());
  require(timeline.run_until(over, limit, 20ms),
          "a dead member stays: {:.3f} s after {} on n{}, it is still in the job", seconds(limit),
          name, machine);
}

}  // namespace pset::sim
