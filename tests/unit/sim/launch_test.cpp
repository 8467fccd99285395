// A large job is more patient while it starts, and only then.
#include "stage.hpp"

namespace pset::sim {
namespace {

constexpr uint32_t kNodes = 1100;

// From a leaf's loss of power to the eviction of its process.
Duration time_to_evict(Stage& stage, Machine machine) {
  const Directory& directory = stage.daemon(stage.coordinator()).node().directory();
  const Time began = stage.cluster.timeline().now();
  stage.power_off(machine);
  EXPECT_TRUE(stage.eventually([&] { return !directory.has_live_processes(NodeId(machine)); }));
  return stage.cluster.timeline().now() - began;
}

TEST(Launch, ALargeJobWaitsLongerForASilentNodeUntilItsRestartIsOver) {
  Stage stage({.nodes = kNodes}, ocean_of(2));
  const Machines leaves = stage.leaves();
  stage.attach(leaves[100], 0);
  stage.attach(leaves[200], 1);
  stage.run_for(9s);
  stage.restart_all_daemons();
  ASSERT_TRUE(stage.eventually([&] { return stage.daemon(leaves[100]).status().good_standing; }));
  const Duration in_launch = time_to_evict(stage, leaves[100]);
  EXPECT_GT(in_launch, 2500ms);
  EXPECT_LT(in_launch, 3500ms);
  stage.run_for(6s);
  EXPECT_LT(time_to_evict(stage, leaves[200]), 1300ms);
}

}  // namespace
}  // namespace pset::sim
