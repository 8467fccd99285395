// A hiccup may end the leases of its own nodes, and of no other.
#include <cstdlib>

#include "stage.hpp"

namespace pset::sim {
namespace {

constexpr uint32_t kNodes = 32;
// A launcher needs a moment to pass a renewal on.
constexpr Duration kLeastLeft = 20ms;

class LeasesInHiccups : public testing::Test {
 protected:
  Machine draw_victim() {
    const Machines relays = stage.relays();
    if (random.chance(0.3)) return stage.cluster.coordinator().value_or(0);
    return random.pick(random.chance(0.5) && !relays.empty() ? relays : all);
  }

  void strike(Machine victim) {
    if (!struck.insert(victim).second) return;
    Timeline& timeline = stage.cluster.timeline();
    Daemon& daemon = stage.daemon(victim);
    if (random.chance(0.5)) {
      daemon.pause();
      timeline.after(random.pick<Duration>({200ms, 500ms, 2s}), [&daemon] { daemon.resume(); });
    } else if (random.chance(0.7)) {
      const Network::CutId cut = stage.cluster.isolate({victim});
      timeline.after(500ms, [this, cut] { stage.cluster.mend(cut); });
    } else {
      stage.kill_daemon(victim);
      timeline.after(200ms, [&daemon] { daemon.start(); });
    }
  }

  void watch_for(Duration span) {
    for (Duration passed{}; passed < span; passed += kLeastLeft / 2) {
      stage.run_for(kLeastLeft / 2);
      for (const Machine machine : all) {
        const Daemon& daemon = stage.daemon(machine);
        if (!struck.contains(machine) && daemon.node().lease().until < daemon.now() + kLeastLeft)
          lapsed.insert(machine);
      }
    }
  }

  Stage stage{{.nodes = kNodes, .settings = {.fanout = 4}, .sync_time = 10ms}, ocean_of(kNodes)};
  Random& random = stage.cluster.random();
  Machines all = stage.cluster.all_but({});
  std::set<Machine> struck;
  std::set<Machine> lapsed;
};

// Set PSET_SIM_MINUTES for a longer run.
TEST_F(LeasesInHiccups, LastOnEveryOtherNode) {
  stage.attach_ranks(kNodes);
  stage.run_for(1s);
  stage.cluster.network().set_weather({.loss = 0.01});
  const char* minutes = std::getenv("PSET_SIM_MINUTES");
  const Time end = stage.cluster.timeline().now() + (minutes ? std::stoi(minutes) : 2) * 1min;
  size_t rounds = 0;
  size_t bad_rounds = 0;
  size_t lapses = 0;
  for (; stage.cluster.timeline().now() < end; ++rounds) {
    strike(draw_victim());
    watch_for(random.between(0ms, 400ms));
    if (random.chance(0.5)) strike(draw_victim());
    watch_for(3s);
    struck.clear();
    bad_rounds += lapsed.empty() ? 0 : 1;
    lapses += std::exchange(lapsed, {}).size();
  }
  EXPECT_EQ(lapses, 0U) << "in " << bad_rounds << " of " << rounds << " rounds";
}

}  // namespace
}  // namespace pset::sim
