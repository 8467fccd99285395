#include "sim/last_blow.hpp"

#include "agreement/patience.hpp"
#include "sim/violation.hpp"

namespace pset::sim {
namespace {

enum class Blow : uint8_t { kCrash, kFreeze, kPowerOff, kKillDaemon, kFreezeDaemon, kNarrowPath };
constexpr const char* kBlowNames[] = {"a crash",         "a freeze",        "a power cut",
                                      "a killed daemon", "a frozen daemon", "a narrow path"};

// The manual's figure. The daemon's own would grow with any fault that delays a verdict.
Duration documented_wait_for_daemon(const Settings& settings) {
  const Duration thirty_beats = 30 * settings.election_timeout / 4;
  return std::max(settings.process_timeout,
                  settings.with_arp(std::max(settings.node_timeout, thirty_beats)));
}

// Gaps between a tardy port's answers look like a flap, which must not count against a frozen
// daemon. The elections' time in patience_for() covers the ride-through, but not ARP's retry.
Duration patience_for_daemon(const Settings& settings, Port port) {
  const Duration wait = documented_wait_for_daemon(settings);
  return port == Port::kTardy ? settings.with_arp(wait) : wait;
}

// Whether every node has the side paths that a verdict needs to waive the ARP wait.
bool has_side_paths(const Shape& shape) {
  return !shape.has_arp || (shape.nodes_per_link == kMaxNodes && shape.no_link_local_every == 0);
}

// From the blow to the verdict. Unless the evidence is `clean`, a node's may need the slow way.
Duration patience_for(Blow blow, const Shape& shape, bool clean, Port port) {
  const Settings& settings = shape.settings;
  switch (blow) {
    case Blow::kCrash:
      return {};
    case Blow::kFreeze:
      return settings.process_timeout * 33 / 32 + settings.beat_interval();
    case Blow::kPowerOff:
    case Blow::kKillDaemon:
      if (clean && (blow == Blow::kKillDaemon || has_side_paths(shape)))
        return settings.ride_through();
      if (clean) return settings.longest_silence();
      [[fallthrough]];
    case Blow::kFreezeDaemon:
      return std::max(patience_for_daemon(settings, port),
                      clean ? Duration() : 2 * settings.touch_span()) +
             settings.election_timeout * (clean ? 1 : 3);
    case Blow::kNarrowPath:
      // As a coordinator or a relay it first holds up the rounds, which can take several elections.
      return std::max(documented_wait_for_daemon(settings), 2 * settings.touch_span()) +
             10 * settings.election_timeout;
  }
  return {};
}

// For a beat, and the rounds of an election and a repair.
Duration slack_for(const Shape& shape, bool rested) {
  return 200ms + 8 * shape.sync_time + 40 * (shape.latency + shape.loop_time) +
         (rested ? Duration() : shape.settings.burst_quiet);
}

}  // namespace

void strike_last_blow(Cluster& cluster, Population& population, Workload& workload) {
  Random& random = cluster.random();
  Timeline& timeline = cluster.timeline();
  // A straggler from the victim would be a sign of life.
  if (cluster.network().has_had_stragglers()) timeline.run_for(kLongestStraggle);
  // The delays that the faults caused are then forgotten.
  const bool rested = random.chance(0.5);
  if (rested) timeline.run_for(Delay::kRemembered + 1s);
  const auto lies = [](const Daemon& daemon) { return daemon.port() != Port::kHonest; };
  const bool clean = rested && cluster.select(lies).empty();
  const Machines voters = random.sample(cluster.voters(), cluster.voters().size());
  const Machine machine =
      random.chance(0.3) ? cluster.coordinator().value_or(voters[0]) : voters[0];
  Program* const victim = population.any_on(machine);
  if (!victim) return;
  const auto blow = static_cast<Blow>(random.below(voters.size() < 3 ? 2 : 6));
  const char* const name = kBlowNames[static_cast<size_t>(blow)];
  timeline.trace("phase", "last blow: {} on n{}", name, machine);

  const bool whole_node = blow != Blow::kCrash && blow != Blow::kFreeze;
  if (whole_node) population.excuse(machine);
  Daemon& daemon = cluster.daemon(machine);
  // Where the tree has few branches, it may take the quorum of several beats with it, or most of
  // the witnesses.
  const bool pivotal =
      daemon.status().children > 0 &&
      cluster.daemon(cluster.coordinator().value_or(machine)).status().children < 4;
  switch (blow) {
    case Blow::kCrash:
      victim->kill();
      break;
    case Blow::kFreeze:
      victim->pause();
      break;
    case Blow::kPowerOff:
      population.power_off(machine);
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
  const Duration limit = patience_for(blow, cluster.shape(), clean, daemon.port()) +
                         slack_for(cluster.shape(), rested) +
                         (pivotal ? cluster.shape().settings.election_timeout : 0s);
  require(timeline.run_until(over, limit, 20ms),
          "a dead member stays: {:.3f} s after {} on n{}, it is still in the job", seconds(limit),
          name, machine);
}

}  // namespace pset::sim
