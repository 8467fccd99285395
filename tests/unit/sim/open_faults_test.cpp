// Faults that are still there. tests/system/test_open_faults.py runs these, and expects them to
// fail.
#include "stage.hpp"

namespace pset::sim {
namespace {

using ::testing::Contains;
using ::testing::Not;

TEST(OpenFaults,
     DISABLED_ACoordinatorThatCanSendNoEntriesIsOutWithinTheProcessTimeoutAndTwoSeconds) {
  Stage stage({.nodes = 5}, ocean_of(5));
  const std::vector<Process*> ranks = stage.attach_ranks(5);
  const Machine narrow = stage.coordinator();
  stage.population.excuse(narrow);
  stage.cluster.network().set_narrow(narrow, true);
  stage.start(*ranks[stage.leaves().at(0)], create("ice"));
  stage.run_for(stage.cluster.shape().settings.process_timeout + 2s);
  EXPECT_THAT(stage.members("ocean"), Not(Contains(narrow + 1)));
}

TEST(OpenFaults, DISABLED_ARestartDoesNotWaitForOneFullDisk) {
  Stage stage(5);
  for (const Machine machine : stage.cluster.all_but({})) stage.power_off(machine);
  stage.daemon(3).set_disk_full(true);
  for (Daemon& daemon : stage.cluster.daemons()) daemon.start();
  EXPECT_TRUE(stage.eventually([&] { return stage.daemon(0).status().in_touch; }));
}

TEST(OpenFaults, DISABLED_ARecoveryDoesNotWaitForOneHungDisk) {
  Stage stage(5);
  for (const Machine machine : stage.cluster.all_but({})) stage.power_off(machine);
  for (const Machine machine : {1, 2, 3, 4}) stage.daemon(machine).start();
  stage.run_for(2s);
  stage.daemon(1).set_disk_hung(true);
  stage.staff.recover(2);
  EXPECT_TRUE(stage.eventually([&] { return stage.staff.is_back(2); }, 24s));
}

// TCP's back-off makes a cut of 0.5 s that long, when no other link can open.
TEST(OpenFaults, DISABLED_AShortCutJustAfterANewFirewallEvictsNobody) {
  Stage stage({.nodes = 5}, ocean_of(5));
  stage.attach_ranks(5);
  const Machine walled = stage.leaves().at(0);
  stage.daemon(walled).set_firewall(true);
  const auto cut = stage.cluster.isolate({walled});
  stage.run_for(700ms);
  stage.cluster.mend(cut);
  stage.run_for(1s);
  EXPECT_EQ(stage.version("ocean"), 1);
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

}  // namespace
}  // namespace pset::sim
