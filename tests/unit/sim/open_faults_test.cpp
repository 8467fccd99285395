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

TEST(OpenFaults, DISABLED_ASlowElectionEndsNoSoundNodesLease) {
  Stage stage({.nodes = 5}, ocean_of(5));
  stage.attach_ranks(5);
  stage.run_for(1s);
  const Daemon& sound = stage.daemon(stage.leaves().at(0));
  for (Daemon& daemon : stage.cluster.daemons()) daemon.set_sync_time(1s);
  stage.power_off(stage.coordinator());
  EXPECT_FALSE(stage.eventually([&] { return sound.node().lease().until <= sound.now(); }));
}

void expect_touch_through_a_freeze_after_a_stall_of_all(Duration stall, Duration rest) {
  Stage stage({.nodes = 5}, ocean_of(5));
  Process* const rank = stage.attach_ranks(5).at(stage.leaves().at(0));
  const auto is_out_of_touch = [&] {
    return rank->check({"ocean", Version(1)}) == PSET_STATE_OUT_OF_TOUCH;
  };
  stage.run_for(1s);
  for (Daemon& daemon : stage.cluster.daemons()) daemon.pause();
  stage.run_for(stall);
  for (Daemon& daemon : stage.cluster.daemons()) daemon.resume();
  stage.run_for(rest);
  stage.daemon(stage.coordinator()).pause();
  EXPECT_FALSE(stage.eventually(is_out_of_touch, 2s)) << stall / 1ms << ", " << rest / 1ms;
}

TEST(AStallOfAll, AndAFreezeOfTheCoordinatorSoonAfterStopNobody) {
  for (Duration rest = 20ms; rest <= 200ms; rest += 20ms) {
    for (const Duration stall : {300ms, 490ms})
      expect_touch_through_a_freeze_after_a_stall_of_all(stall, rest);
  }
}

TEST(OpenFaults, DISABLED_ACoordinatorThatFreezesInItsFirstBeatAfterAStallStopsNobody) {
  expect_touch_through_a_freeze_after_a_stall_of_all(490ms, 60us);
}

// The simulator repeats nothing that is lost, so this is harsher than the same loss under TCP.
TEST(OpenFaults, DISABLED_ATotalRestartUnderHeavyLossEndsInTime) {
  Stage stage({.nodes = 60}, ocean_of(1));
  for (const Machine machine : stage.cluster.all_but({})) stage.kill_daemon(machine);
  stage.cluster.network().set_weather({.loss = 0.2});
  for (Daemon& daemon : stage.cluster.daemons()) daemon.start();
  EXPECT_TRUE(stage.eventually([&] { return stage.daemon(0).status().good_standing; }));
}

TEST(OpenFaults, DISABLED_LogsThatAreAllLostUnderRunningDaemonsStopNoJob) {
  Stage stage(3);
  Process& tool = stage.observer(0);
  for (int more_than_in_memory = 0; more_than_in_memory < 100; ++more_than_in_memory)
    ASSERT_EQ(stage.publish(tool, create(fmt::format("ice{}", more_than_in_memory))).status,
              PSET_OK);
  for (Daemon& daemon : stage.cluster.daemons()) daemon.delete_log();
  stage.run_for(10s);
  EXPECT_FALSE(stage.daemon(0).node().voteless());
}

TEST(OpenFaults, DISABLED_ABusyCoordinatorThatLosesMessagesHandsOver) {
  Stage stage(12);
  const Machine first = stage.coordinator();
  Process& tool = stage.observer(first);
  bool has_successor = false;
  for (int turn = 0; turn < 1600 && !has_successor; ++turn) {
    if (turn == 400) stage.cluster.network().set_loss(first, 0.2);
    stage.start(tool, create(fmt::format("ice{:040}", turn)));
    stage.run_for(5ms);
    has_successor = stage.cluster.coordinator().value_or(first) != first;
  }
  EXPECT_TRUE(has_successor);
}

}  // namespace
}  // namespace pset::sim
