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

}  // namespace
}  // namespace pset::sim
