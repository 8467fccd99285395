// Whom a job waits for after half of its daemons or more have restarted.
#include "stage.hpp"

namespace pset::sim {
namespace {

using ::testing::AnyOf;
using ::testing::Each;
using ::testing::ElementsAre;

// The smallest odd roster that can have an absent seat.
constexpr uint32_t kNodes = 11;
constexpr Machine kLast = kNodes - 1;

void restart_all_but(Stage& stage, Machine dead) {
  for (const Machine machine : stage.cluster.all_but({})) stage.power_off(machine);
  for (const Machine machine : stage.cluster.all_but({dead})) stage.daemon(machine).start();
}

bool is_absent(Stage& stage, Machine machine) {
  return stage.cluster.ledger().roster().absent().test(NodeId(machine));
}

TEST(Restart, AMinorityOfOldDisksLosesNothingWhileTheLastWitnessIsCutOff) {
  Stage stage(kNodes);
  const Machines forgetful = {1, 2, 3, 4, 5};
  Process& witness = stage.observer(0);
  Process& outsider = stage.observer(kLast);
  stage.run_for(2s);
  std::map<Machine, size_t> records;
  for (const Machine machine : forgetful) records[machine] = stage.daemon(machine).disk().records();
  stage.population.excuse_all();
  stage.cluster.isolate({0, 1, 2, 3, 4, 5});
  ASSERT_EQ(stage.publish(witness, create("ice")).status, PSET_OK);

  for (const Machine machine : forgetful) {
    stage.power_off(machine);
    stage.daemon(machine).disk().roll_back(records[machine]);
    stage.daemon(machine).start();
  }
  stage.cluster.mend_all();
  stage.cluster.isolate({0});
  stage.run_for(20s);
  EXPECT_THAT(stage.call(outsider, create("ice"), 3s).status, AnyOf(PSET_NO_QUORUM, PSET_UNKNOWN));
  stage.cluster.mend_all();
  stage.settle();
  EXPECT_EQ(stage.publish(stage.observer(kLast), create("ice")).status, PSET_CONFLICT);
}

TEST(Restart, AdmissionsDoNotWaitForTheRepair) {
  Stage stage({.nodes = 32, .sync_time = 20ms, .boot_ids = true}, ocean_of(32));
  stage.attach_ranks(32);
  for (const Machine machine : stage.cluster.all_but({})) stage.power_off(machine);
  const Roster before = stage.cluster.ledger().roster();
  for (Daemon& daemon : stage.cluster.daemons()) daemon.start();
  ASSERT_TRUE(stage.eventually([&] { return stage.version("ocean") > 1; }));
  for (NodeId seat; seat.value < 32; seat = seat.next()) {
    EXPECT_NE(stage.cluster.ledger().roster().incarnation(seat), before.incarnation(seat));
  }
}

TEST(Restart, ANodeThatDiedEarlierIsNotWaitedFor) {
  Stage stage(kNodes);
  stage.power_off(kLast);
  ASSERT_TRUE(stage.eventually([&] { return is_absent(stage, kLast); }, 4s));
  stage.run_for(100ms);
  restart_all_but(stage, kLast);
  EXPECT_EQ(stage.publish(stage.observer(0), create("ice")).status, PSET_OK);
}

TEST(Restart, ASlowDisksLateReplyDoesNotBringTheDeadBack) {
  Stage stage(kNodes);
  const Machine slow = stage.leaves().front();
  const Machine dead = stage.leaves().back();
  Process& tool = stage.observer(stage.coordinator());
  stage.run_for(2s);
  stage.daemon(slow).set_sync_time(10s);
  ASSERT_EQ(stage.publish(tool, create("ice")).status, PSET_OK);
  stage.run_for(50ms);
  stage.power_off(dead);
  ASSERT_TRUE(stage.eventually([&] { return is_absent(stage, dead); }, 4s));
  EXPECT_FALSE(stage.eventually([&] { return !is_absent(stage, dead); }, 30s));
}

TEST(Restart, ANodeThatDiesWithTheRestIsNamedAndAnEmptyOneWillDo) {
  Stage stage(kNodes);
  restart_all_but(stage, kLast);
  stage.run_for(20s);
  const NodeStatus status = stage.daemon(0).status();
  EXPECT_FALSE(status.in_touch);
  EXPECT_EQ(status.awaited.count(), 1);
  EXPECT_TRUE(status.awaited.test(NodeId(kLast)));

  stage.daemon(kLast).disk().roll_back(0);
  stage.daemon(kLast).start();
  stage.settle();
  EXPECT_EQ(stage.publish(stage.observer(0), create("ice")).status, PSET_OK);
}

TEST(Restart, AnAbsentSeatMakesNoMajorityUntilItsReturnIsCommitted) {
  Stage stage(kNodes);
  const Machines bare_majority = {0, 1, 2, 3, 4, kLast};
  Process& tool = stage.observer(0);
  stage.population.excuse_all();
  stage.cluster.isolate({kLast});
  ASSERT_TRUE(stage.eventually([&] { return is_absent(stage, kLast); }));
  stage.run_for(100ms);
  stage.cluster.mend_all();
  stage.cluster.isolate(bare_majority);
  stage.run_for(5s);
  EXPECT_EQ(stage.call(tool, create("ice"), 3s).status, PSET_NO_QUORUM);

  stage.cluster.mend_all();
  ASSERT_TRUE(stage.eventually([&] { return !is_absent(stage, kLast); }));
  stage.settle();
  stage.cluster.isolate(bare_majority);
  EXPECT_EQ(stage.publish(stage.observer(0), create("ice")).status, PSET_OK);
}

// Leaves all without power, and returns the one that holds an entry of a past term. That can't be
// pulled, so nobody else can win.
Machine leave_one_best_log(Stage& stage) {
  const Machine deposed = stage.coordinator();
  Process& tool = stage.observer(deposed);
  stage.population.excuse_all();
  stage.cluster.isolate({deposed});
  stage.start(tool, create("ice"), 3s);
  Machines winners;
  const auto elected = [&] {
    winners = stage.cluster.select([&](const Daemon& daemon) {
      return daemon.machine() != deposed && daemon.status().elections_won > 0;
    });
    return !winners.empty();
  };
  EXPECT_TRUE(stage.cluster.timeline().run_until(elected, 5s, 50us));
  for (const Machine machine : stage.cluster.all_but({})) stage.power_off(machine);
  stage.cluster.mend_all();
  stage.run_for(2s);

  stage.daemon(winners.at(0)).disk().roll_back(0);
  return deposed;
}

// As `pset recover` does, for ten seconds.
bool recover(Stage& stage, Daemon& asked) {
  stage.cluster.note_forced_recovery();
  for (int word = 0; word < 20; ++word) {
    asked.post([&] { asked.node().force_recovery(asked.now()); });
    const auto is_back = [&] { return asked.status().in_touch && asked.status().good_standing; };
    if (stage.eventually(is_back, 500ms)) return true;
  }
  return false;
}

TEST(Restart, TheOneBestLogDoesNotWaitForItsTurnInALargeRoster) {
  Stage stage(1000);
  const Machine deposed = leave_one_best_log(stage);
  for (Daemon& daemon : stage.cluster.daemons()) daemon.start();
  EXPECT_TRUE(stage.eventually([&] { return stage.daemon(deposed).status().in_touch; }, 3s));
}

TEST(Restart, AForcedRecoveryLastsLongEnoughToFindTheOneBestLogInALargeRoster) {
  Stage stage(1100);
  const Machine deposed = leave_one_best_log(stage);
  for (const Machine machine : stage.cluster.all_but({500})) stage.daemon(machine).start();
  Daemon& asked = stage.daemon(7);
  stage.run_for(5s);
  ASSERT_FALSE(asked.status().in_touch);
  ASSERT_TRUE(recover(stage, asked));
  EXPECT_EQ(stage.coordinator(), deposed);
}

TEST(Restart, AForcedRecoveryTakesTheBestLogThatAnswers) {
  Stage stage(5);
  stage.population.excuse_all();
  stage.power_off(3);
  stage.power_off(4);
  ASSERT_EQ(stage.publish(stage.observer(0), create("ice")).status, PSET_OK);
  for (const Machine machine : {0, 1, 2}) stage.power_off(machine);
  // Of the three that committed, one is dead, one has forgotten, and one is slow to answer.
  stage.daemon(1).disk().roll_back(2);
  for (const Machine machine : {1, 2, 3, 4}) stage.daemon(machine).start();
  stage.daemon(2).pause();
  stage.run_for(1s);
  stage.daemon(4).post([&] { stage.daemon(4).node().force_recovery(stage.daemon(4).now()); });
  stage.run_for(200ms);
  stage.daemon(2).resume();
  ASSERT_TRUE(recover(stage, stage.daemon(4)));
  EXPECT_EQ(stage.publish(stage.observer(4), create("ice")).status, PSET_CONFLICT);
}

TEST(Restart, TheTimeoutOfTheDeadRunsWhileTheJobWaitsForAQuorum) {
  Stage stage({.nodes = 3}, ocean_of(2));
  stage.attach_ranks(2);
  restart_all_but(stage, 2);
  stage.run_for(5s);
  stage.daemon(2).start();
  stage.run_for(2s);
  EXPECT_THAT(stage.members("ocean"), Each(PSET_VACANT));
}

TEST(Restart, TheTimeoutOfTheDeadRunsOnADaemonThatSeldomDoes) {
  Stage stage({.nodes = 3}, ocean_of(1));
  stage.population.excuse_all();
  stage.attach(2, 0);
  restart_all_but(stage, 1);
  for (int turn = 0; turn < 6; ++turn) {
    stage.daemon(2).pause();
    stage.run_for(900ms);
    stage.daemon(2).resume();
    stage.run_for(10ms);
  }
  stage.daemon(1).start();
  stage.run_for(2s);
  EXPECT_THAT(stage.members("ocean"), Each(PSET_VACANT));
}

TEST(Restart, ASleeperKeepsItsWholeTimeoutOnceANeighbourIsBack) {
  Stage stage({.nodes = 3}, ocean_of(2));
  stage.attach(0, 0);
  Process& sleeper = stage.attach(0, 1);
  sleeper.program().pause();
  for (const Machine machine : {0, 1, 2}) stage.kill_daemon(machine);
  stage.daemon(0).start();
  stage.run_for(10s);
  for (const Machine machine : {1, 2}) stage.daemon(machine).start();
  stage.run_for(4s);
  sleeper.program().resume();
  stage.settle();
  EXPECT_THAT(stage.members("ocean"), ElementsAre(1, 2));
}

TEST(Restart, ALongPauseOfTheWholeNodeCountsForLittle) {
  Stage stage({.nodes = 3}, ocean_of(1));
  Process& sleeper = stage.attach(0, 0);
  sleeper.program().pause();
  for (const Machine machine : {0, 1, 2}) stage.kill_daemon(machine);
  stage.daemon(0).start();
  stage.run_for(100ms);
  stage.daemon(0).pause();
  stage.run_for(10s);
  stage.daemon(0).resume();
  for (const Machine machine : {1, 2}) stage.daemon(machine).start();
  stage.run_for(3s);
  sleeper.program().resume();
  stage.settle();
  EXPECT_THAT(stage.members("ocean"), ElementsAre(1));
}

// The hold is the last entry, and no disk says yet that it is committed.
TEST(Restart, AHoldKeepsASleeperThroughASlowRestart) {
  Stage stage({.nodes = 3, .sync_time = 100ms}, ocean_of(1));
  Process& sleeper = stage.attach(0, 0);
  stage.run_for(2s);
  Daemon& asked = stage.daemon(1);
  asked.post([&] {
    asked.node().submit(asked.now(),
                        {.id = RequestId(1), .base = asked.node().applied(), .action = Hold{}});
  });
  ASSERT_TRUE(stage.eventually([&] { return asked.node().directory().held(); }));
  sleeper.program().pause();
  for (const Machine machine : {0, 1, 2}) stage.kill_daemon(machine);
  stage.daemon(0).start();
  stage.run_for(6500ms);
  for (const Machine machine : {1, 2}) stage.daemon(machine).start();
  stage.run_for(4s);
  sleeper.program().resume();
  stage.settle();
  EXPECT_THAT(stage.members("ocean"), ElementsAre(1));
}

// No beat reaches both of two daemons, as is common under heavy loss.
TEST(RestartUnderLoss, ACoordinatorStaysWhileEachSeatAnswersNowAndThen) {
  Stage stage({.nodes = 5, .sync_time = 50ms}, ocean_of(1));
  for (const Machine machine : stage.cluster.all_but({})) stage.kill_daemon(machine);
  for (Daemon& daemon : stage.cluster.daemons()) daemon.start();
  const auto winners = [&] {
    return stage.cluster.select([](const Daemon& one) { return one.status().elections_won > 0; });
  };
  ASSERT_TRUE(stage.cluster.timeline().run_until([&] { return !winners().empty(); }, 10s, 1ms));
  const Machine first = winners().at(0);
  const Machines others = stage.cluster.all_but({first});
  for (int turn = 0; turn < 20; ++turn) {
    const auto cut = stage.cluster.isolate({others[turn % 2]});
    stage.run_for(300ms);
    stage.cluster.mend(cut);
  }
  EXPECT_EQ(stage.daemon(first).status().coordinator, NodeId(first));
  EXPECT_EQ(stage.daemon(first).status().elections_won, 1);
  stage.settle();
}

TEST(Restart, ARestartGoesOnBesideOneFullDiskAndOneEmptyOne) {
  Stage stage(3);
  for (const Machine machine : stage.cluster.all_but({})) stage.power_off(machine);
  stage.daemon(1).disk().roll_back(0);
  stage.daemon(2).set_disk_full(true);
  for (Daemon& daemon : stage.cluster.daemons()) daemon.start();
  EXPECT_TRUE(stage.eventually([&] { return stage.daemon(0).status().in_touch; }));
}

TEST(Restart, ACommitSurvivesOnAFullDiskAlone) {
  Stage stage(3);
  Process& author = stage.observer(0);
  stage.power_off(2);
  ASSERT_EQ(stage.publish(author, create("ice")).status, PSET_OK);
  for (const Machine machine : {0, 1}) stage.power_off(machine);
  stage.daemon(1).disk().roll_back(0);
  Daemon& holder = stage.daemon(0);
  holder.set_disk_full(true);
  for (Daemon& daemon : stage.cluster.daemons()) daemon.start();
  holder.node().write_failed(holder.now(), holder.disk().state().last);
  EXPECT_EQ(stage.publish(stage.observer(2), create("ice")).status, PSET_CONFLICT);
}

TEST(Restart, ACrashDuringInitLeavesAJobThatRunsOrNone) {
  Cluster cluster(1, {.nodes = 3}, nullptr);
  for (Daemon& daemon : cluster.daemons()) daemon.start();
  ASSERT_TRUE(cluster.begin_init(0, ocean_of(1)));
  ASSERT_TRUE(cluster.timeline().run_until(
      [&] { return cluster.daemon(0).status().last > Index(); }, 5s, 5us));
  for (const Machine machine : {1, 2}) cluster.daemon(machine).set_disk_hung(true);
  ASSERT_TRUE(cluster.timeline().run_until(
      [&] { return cluster.daemon(0).disk().state().last > Index(); }, 5s, 5us));
  for (Daemon& daemon : cluster.daemons()) {
    daemon.set_disk_full(true);  // or a write that is under way may survive the crash
    daemon.crash(Daemon::Exit::kKilled);
    daemon.set_disk_full(false);
    daemon.set_disk_hung(false);
  }
  for (const Machine machine : {1, 2})
    ASSERT_EQ(cluster.daemon(machine).disk().state().last, Index());
  for (Daemon& daemon : cluster.daemons()) daemon.start();
  cluster.timeline().run_for(10s);
  const NodeStatus status = cluster.daemon(1).status();
  EXPECT_TRUE(status.in_touch || status.job == JobId());
}

TEST(Init, WaitsForTheDisksOfAMajorityAndNoMore) {
  Cluster cluster(1, {.nodes = 3}, nullptr);
  for (const Machine machine : {1, 2}) cluster.daemon(machine).set_disk_hung(true);
  for (Daemon& daemon : cluster.daemons()) daemon.start();
  ASSERT_TRUE(cluster.begin_init(0, ocean_of(1)));
  cluster.timeline().run_for(300ms);
  EXPECT_EQ(cluster.daemon(0).status().job, JobId());
  cluster.daemon(1).set_disk_hung(false);
  cluster.timeline().run_for(300ms);
  EXPECT_TRUE(cluster.daemon(2).status().in_touch);
}

}  // namespace
}  // namespace pset::sim
