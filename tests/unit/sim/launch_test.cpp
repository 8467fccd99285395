// How patient a job is while it starts.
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

TEST(Launch, AnElectionNeitherEndsNorRenewsTheAllowanceForSlowNodes) {
  Stage stage({.nodes = 7}, ocean_of(1));
  const Machine slow = stage.leaves().back();
  stage.attach(slow, 0);
  stage.run_for(1s);
  stage.population.excuse(slow);
  const auto stall = [&](Duration span) {
    stage.daemon(slow).pause();
    stage.run_for(span);
    stage.daemon(slow).resume();
    stage.run_for(200ms);
  };
  stall(900ms);
  stage.power_off(stage.coordinator());
  stall(1600ms);
  EXPECT_THAT(stage.members("ocean"), testing::ElementsAre(1));

  ASSERT_NE(stage.coordinator(), slow);
  stage.power_off(stage.coordinator());
  stage.run_for(4500ms);
  ASSERT_NE(stage.coordinator(), slow);
  EXPECT_LT(time_to_evict(stage, slow), 1300ms);
}

TEST(Launch, RanksThatWaitedOutAnOutageSurviveALostAttach) {
  Layout layout = ocean_of(3);
  layout.startup_limit = 3s;
  Stage stage({.nodes = 5}, layout);
  stage.population.excuse_all();
  const Machines others = stage.cluster.all_but({stage.coordinator()});
  const Machine late = others[0];
  stage.attach(others[1], 0);
  for (const Machine machine : {stage.coordinator(), others[2], others[3]}) {
    stage.cluster.isolate({machine});
  }
  stage.run_for(1s);
  for (const uint32_t rank : {1, 2}) {
    stage.start(stage.population.launch(late).open(rank, PSET_ROLE_LAYOUT), JoinCall{});
  }
  stage.run_for(4s);
  stage.cluster.mend_all();
  stage.cluster.cut({late}, stage.cluster.all_but({late}), false);
  const Index before = stage.daemon(late).status().applied;
  ASSERT_TRUE(stage.eventually([&] { return stage.daemon(late).status().applied > before; }));
  stage.run_for(50ms);
  stage.cluster.mend_all();
  stage.run_for(4s);
  EXPECT_THAT(stage.members("ocean"), testing::ElementsAre(1, 2, 3));
}

}  // namespace
}  // namespace pset::sim
