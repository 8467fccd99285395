#include "sim/growth.hpp"

#include "sim/actor.hpp"
#include "sim/population.hpp"
#include "sim/violation.hpp"

namespace pset::sim {
namespace {

Cost measure(Cluster& cluster, const std::function<bool()>& done) {
  std::vector<uint64_t> before;
  for (const Daemon& daemon : cluster.daemons()) before.push_back(daemon.messages());
  const Time start = cluster.timeline().now();
  require(cluster.timeline().run_until(done, 10s, 10us), "a job without faults is stuck");
  Cost cost{cluster.timeline().now() - start};
  for (const Daemon& daemon : cluster.daemons()) {
    cost.messages = std::max(cost.messages, daemon.messages() - before[daemon.machine()]);
  }
  return cost;
}

}  // namespace

Growth measure_growth(uint32_t nodes, uint32_t fanout) {
  Cluster cluster(1, {.nodes = nodes, .nodes_per_rack = 13, .settings = {.fanout = fanout}},
                  nullptr);
  Population population(cluster);
  for (Daemon& daemon : cluster.daemons()) daemon.start();
  cluster.init(0, {.sets = {{.name = kCoupled, .ranks = {{0, nodes, 1}}}}});
  std::deque<Actor> actors;
  for (uint32_t rank = 0; rank <= nodes; ++rank) {
    actors.emplace_back(cluster, population.start_program(rank % nodes).open(rank),
                        Actor::Manner());
  }
  const auto rebuilt_on = [&](Version version) {
    return nodes == std::ranges::count_if(actors, [&](const Actor& actor) {
             return actor.computing_on() && actor.computing_on()->version == version;
           });
  };
  require(cluster.timeline().run_until([&] { return rebuilt_on(Version(1)); }, 60s),
          "the job does not start");

  // An odd pause, so that the measured moments are not in step with the heartbeats.
  constexpr Duration kRest = 537ms;
  Growth growth;
  cluster.timeline().run_for(kRest);
  actors[nodes - 1].process().program().kill();
  growth.repair = measure(cluster, [&] { return rebuilt_on(Version(2)); });

  cluster.timeline().run_for(kRest);
  uint32_t answered = 0;
  for (Actor& actor : actors) {
    actor.call(LatestCall{}, kForever,
               [&](const Answer& answer) { answered += answer.status == PSET_OK; });
  }
  growth.storm = measure(cluster, [&] { return answered == nodes; });
  return growth;
}

}  // namespace pset::sim
