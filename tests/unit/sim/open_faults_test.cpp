// Faults that are still there. tests/system/test_open_faults.py runs these, and expects them to
// fail.
#include "stage.hpp"

namespace pset::sim {
namespace {

using ::testing::Contains;
using ::testing::Not;

TEST(OpenFaults, DISABLED_AJoinerThatDiesDoesNotStopABareMajority) {
  Stage stage(3);
  stage.power_off(2);
  Daemon& joiner = stage.cluster.add_machine();
  joiner.start();
  const Index before = stage.daemon(0).status().last;
  ASSERT_TRUE(stage.cluster.timeline().run_until(
      [&] { return stage.daemon(0).status().last > before; }, 5s, 5us));
  stage.power_off(joiner.machine());
  stage.run_for(10s);
  EXPECT_TRUE(stage.daemon(0).status().in_touch);
}

TEST(OpenFaults, DISABLED_ARestartGoesOnBesideOneFullDiskAndOneEmptyOne) {
  Stage stage(3);
  for (const Machine machine : stage.cluster.all_but({})) stage.power_off(machine);
  stage.daemon(1).disk().roll_back(0);
  stage.daemon(2).set_disk_full(true);
  for (Daemon& daemon : stage.cluster.daemons()) daemon.start();
  EXPECT_TRUE(stage.eventually([&] { return stage.daemon(0).status().in_touch; }));
}

TEST(OpenFaults, DISABLED_ASleeperFindsAJobWhoseNodesAreAllNew) {
  Stage stage({.nodes = 3, .settings = {.retire_after = 1s}}, ocean_of(1));
  const auto cut = stage.cluster.network().cut({2}, {0, 1, 3, 4, 5}, true);
  for (const Machine old : {2, 1, 0}) {
    const Daemon& joiner = stage.cluster.add_machine();
    stage.daemon(joiner.machine()).start();
    ASSERT_TRUE(stage.eventually([&] { return joiner.status().good_standing; }));
    stage.run_for(1s);
    if (old != 2) stage.power_off(old);
    ASSERT_TRUE(
        stage.eventually([&] { return std::ranges::count(stage.cluster.voters(), old) == 0; }));
  }
  stage.cluster.mend(cut);
  EXPECT_TRUE(stage.eventually([&] { return stage.cluster.voters().size() == 4; }));
}

TEST(OpenFaults, DISABLED_AnUntetheredProcessThatDiedWithItsDaemonIsOutWithinTenSeconds) {
  Stage stage({.nodes = 3, .settings = {.process_timeout = 15s}, .tethers = false}, ocean_of(3));
  const std::vector<Process*> ranks = stage.attach_ranks(3);
  const Machine home = stage.leaves().at(0);
  stage.kill_daemon(home);
  ranks[home]->program().kill();
  stage.daemon(home).start();
  stage.run_for(10s);
  EXPECT_THAT(stage.members("ocean"), Not(Contains(home + 1)));
}

bool is_ever_out_of_touch(Stage& stage, const std::vector<Process*>& ranks, Duration span) {
  const auto is_out = [](Process* rank) {
    return rank->check({"ocean", Version(1)}) == PSET_STATE_OUT_OF_TOUCH;
  };
  for (Duration passed{}; passed < span; passed += 10ms) {
    stage.run_for(10ms);
    if (std::ranges::any_of(ranks, is_out)) return true;
  }
  return false;
}

TEST(OpenFaults, DISABLED_AnElectionOnSlowDisksDoesNotReportAShortPause) {
  Stage stage({.nodes = 3, .sync_time = 300ms}, ocean_of(3));
  const std::vector<Process*> ranks = stage.attach_ranks(3);
  for (int turn = 0; turn < 10; ++turn) {
    stage.run_for(7s + turn * 10ms);
    Daemon& chief = stage.daemon(stage.coordinator());
    chief.pause();
    stage.run_for(490ms);
    chief.resume();
    ASSERT_FALSE(is_ever_out_of_touch(stage, ranks, 3s));
  }
}

// The simulator repeats nothing that is lost, so this is harsher than the same loss under TCP.
TEST(OpenFaults, DISABLED_HeavyLossInADeepTreeRollsNobodyBack) {
  Stage stage({.nodes = 7, .settings = {.fanout = 2}}, ocean_of(7));
  const std::vector<Process*> ranks = stage.attach_ranks(7);
  stage.run_for(1s);
  stage.population.excuse_all();
  stage.cluster.network().set_weather({.loss = 0.2});
  EXPECT_FALSE(is_ever_out_of_touch(stage, ranks, 3600s));
}

TEST(OpenFaults, DISABLED_ARelayThatWakesEarlyInACutKeepsNobodyInTouch) {
  Stage stage({.nodes = 7, .settings = {.fanout = 2}}, ocean_of(7));
  const std::vector<Process*> ranks = stage.attach_ranks(7);
  stage.run_for(1s);
  stage.population.excuse_all();
  const Machine relay = stage.relays().at(0);
  const Machines rack = stage.cluster.all_but({stage.coordinator(), stage.relays().at(1)});
  stage.daemon(relay).pause();
  stage.run_for(110ms);
  for (const Machine machine : rack) {
    if (machine != relay) stage.cluster.cut({machine}, stage.cluster.all_but({machine, relay}));
  }
  stage.cluster.cut({relay}, stage.cluster.all_but(rack));
  stage.run_for(600ms);
  stage.daemon(relay).resume();
  stage.run_for(800ms);
  for (const Machine machine : rack) {
    EXPECT_EQ(ranks[machine]->check({"ocean", Version(1)}), PSET_STATE_OUT_OF_TOUCH);
  }
}

TEST(OpenFaults, DISABLED_ACutIsReportedWithinAShortNodeTimeout) {
  constexpr Duration kNodeTimeout = 500ms;
  Stage stage({.nodes = 3, .settings = {.node_timeout = kNodeTimeout}}, ocean_of(3));
  const std::vector<Process*> ranks = stage.attach_ranks(3);
  stage.run_for(1s);
  const Machine leaf = stage.leaves().at(0);
  ASSERT_EQ(ranks[leaf]->check({"ocean", Version(1)}), PSET_STATE_UNCHANGED);
  stage.population.excuse_all();
  stage.cluster.isolate({leaf});
  stage.run_for(kNodeTimeout);
  EXPECT_EQ(ranks[leaf]->check({"ocean", Version(1)}), PSET_STATE_OUT_OF_TOUCH);
}

}  // namespace
}  // namespace pset::sim
