// Operators' commands that meet a fault, or each other, at a bad moment.
#include "stage.hpp"

namespace pset::sim {
namespace {

using ::testing::Contains;
using ::testing::Not;

// ---- Holds ----

// The verdict on frozen process 2 waits behind two other deaths when the hold commits.
Program& overtake_a_verdict(Stage& stage) {
  const std::vector<Process*> ranks = stage.attach_ranks(3);
  ranks[1]->program().pause();
  stage.run_for(stage.cluster.shape().settings.process_timeout - 100ms);
  ranks[0]->program().kill();
  stage.run_for(20ms);
  ranks[2]->program().kill();
  stage.run_for(280ms);
  stage.staff.submit(0, Hold{true});
  stage.run_for(1s);
  EXPECT_TRUE(stage.cluster.held());
  EXPECT_THAT(stage.members("ocean"), Contains(2));
  return ranks[1]->program();
}

TEST(Hold, AProcessWhoseVerdictItOvertookGoesWhenItCrashes) {
  Stage stage({.nodes = 3}, ocean_of(3));
  overtake_a_verdict(stage).kill();
  stage.run_for(1s);
  EXPECT_THAT(stage.members("ocean"), Not(Contains(2)));
}

TEST(Hold, AProcessWhoseVerdictItOvertookGoesIfItIsStillFrozenAfterTheRelease) {
  Stage stage({.nodes = 3}, ocean_of(3));
  overtake_a_verdict(stage);
  stage.staff.release({0}, 1s);
  stage.run_for(stage.cluster.shape().settings.process_timeout + 1s);
  EXPECT_THAT(stage.members("ocean"), Not(Contains(2)));
}

TEST(Hold, SilenceCountsAfreshFromItsRelease) {
  Stage stage({.nodes = 7}, ocean_of(7));
  stage.attach_ranks(7);
  stage.staff.submit(0, Hold{true});
  stage.run_for(100ms);
  const Machines away = {stage.leaves().at(0), stage.leaves().at(1)};
  const auto cut = stage.cluster.isolate(away);
  stage.run_for(6s);
  stage.staff.release({stage.coordinator()}, 1s);
  stage.cluster.mend(cut);
  stage.run_for(2s);
  EXPECT_EQ(stage.version("ocean"), 1);
}

TEST(Hold, SilenceCountsAfreshIfTheCoordinatorDiesRightAfterTheRelease) {
  Stage stage({.nodes = 7}, ocean_of(7));
  stage.attach_ranks(7);
  stage.staff.submit(0, Hold{true});
  stage.run_for(100ms);
  const Machine chief = stage.coordinator();
  const Machine frozen = stage.leaves().at(0);
  stage.population.excuse_all();
  stage.daemon(frozen).pause();
  stage.run_for(6s);
  stage.staff.submit(chief, Hold{false});
  while (stage.daemon(chief).node().directory().held()) stage.run_for(1ms);
  stage.power_off(chief);
  stage.run_for(3s);
  EXPECT_THAT(stage.members("ocean"), Contains(frozen + 1));
  stage.run_for(4s);
  EXPECT_THAT(stage.members("ocean"), Not(Contains(frozen + 1)));
}

// ---- Forced recovery ----

void black_out(Stage& stage, const Machines& returning) {
  for (const Machine machine : stage.cluster.all_but({})) stage.power_off(machine);
  for (const Machine machine : returning) stage.daemon(machine).start();
}

[[nodiscard]] bool recover(Stage& stage, Machine through, Duration limit = 10s) {
  stage.staff.recover(through);
  return stage.eventually([&] { return stage.staff.is_back(through); }, limit);
}

// The side commits "ice" by itself. Then all of it but the first go back to before that, and the
// first, which alone remembers, is cut off.
void commit_and_forget(Stage& stage, const Machines& side) {
  Process& tool = stage.observer(side.front());
  stage.run_for(2s);
  std::map<Machine, size_t> records;
  for (const Machine machine : side) records[machine] = stage.daemon(machine).disk().records();
  stage.cluster.isolate(side);
  ASSERT_EQ(stage.publish(tool, create("ice")).status, PSET_OK);
  records.erase(side.front());
  for (const auto& [machine, count] : records) {
    stage.power_off(machine);
    stage.daemon(machine).disk().roll_back(count);
    stage.daemon(machine).start();
  }
  stage.cluster.mend_all();
  stage.cluster.isolate({side.front()});
}

TEST(Recover, WorksHoweverSlowTheDisksAre) {
  for (const Duration sync_time : {1ms, 500ms, 1500ms}) {
    Stage stage(5);
    for (Daemon& daemon : stage.cluster.daemons()) daemon.set_sync_time(sync_time);
    black_out(stage, {0, 1, 2, 3});
    stage.run_for(5s);
    EXPECT_TRUE(recover(stage, 0, 60s)) << seconds(sync_time) << " s a sync";
  }
}

TEST(Recover, WorksHoweverLongTheTimeoutsAre) {
  Stage stage({.nodes = 5, .settings = {.node_timeout = 15s, .election_timeout = 6s}}, ocean_of(1));
  black_out(stage, {0, 1, 2, 3});
  stage.run_for(30s);
  EXPECT_TRUE(recover(stage, 0, 60s));
}

TEST(Recover, AWordThatWaitedInAFrozenDaemonForcesNothingInALaterIncident) {
  constexpr Machine kSleeper = 6;
  for (Duration wake_after{}; wake_after < 3s; wake_after += 370ms) {
    Stage stage(7);
    stage.population.excuse_all();
    black_out(stage, {kSleeper});
    stage.run_for(10ms);
    stage.daemon(kSleeper).pause();
    for (Daemon& daemon : stage.cluster.daemons()) daemon.start();
    stage.run_for(3s);
    ASSERT_TRUE(recover(stage, 4));
    stage.cluster.isolate({kSleeper});
    stage.run_for(20s);

    commit_and_forget(stage, {0, 1, 2, 3});
    stage.run_for(wake_after);
    stage.daemon(kSleeper).resume();
    stage.run_for(10s);
    EXPECT_FALSE(stage.daemon(4).status().in_touch);
    stage.cluster.mend_all();
    stage.settle();
  }
}

// ---- Rival inits ----

TEST(Init, OfSeveralAtOnceExactlyOneBeginsAJobAndAllDaemonsJoinIt) {
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    Cluster cluster(seed, {.nodes = 9}, nullptr);
    for (Daemon& daemon : cluster.daemons()) daemon.start();
    cluster.timeline().run_for(100ms);
    ASSERT_NO_THROW(Operator(cluster).init_at_once({0, 5, 8}, ocean_of(1))) << "seed " << seed;
    EXPECT_TRUE(cluster.timeline().run_until([&] { return !cluster.disagreement(); }, 2s));
  }
}

}  // namespace
}  // namespace pset::sim
