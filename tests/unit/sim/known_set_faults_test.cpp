// Faults that have broken other systems' handling of sets, spares and meetings.
#include "stage.hpp"

namespace pset::sim {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

TEST(KnownSetFaults, NoViewShowsHalfARepairOfOverlappingSets) {
  Stage stage({.nodes = 3}, {.sets = {{"ocean", {{0, 3, 1}}},
                                      {"air", {{2, 3, 1}}},
                                      {.name = "coupled", .parents = {"ocean", "air"}}}});
  const auto ranks = stage.attach_ranks(8);
  for (const uint32_t rank : {0, 2, 4}) ranks[rank]->program().kill();
  stage.settle();

  const auto ocean = stage.members("ocean");
  const auto air = stage.members("air");
  EXPECT_EQ(ocean[2], air[0]);
  EXPECT_THAT(stage.members("coupled"), ElementsAre(ocean[0], 2, ocean[2], 4, air[2]));
  EXPECT_THAT((std::set{ocean[0], ocean[2], air[2]}), ElementsAre(6, 7, 8));
}

TEST(KnownSetFaults, SurvivorsKeepTheirRanksWhenAReplacementIsReplaced) {
  Stage stage({.nodes = 3}, ocean_of(3));
  const auto ranks = stage.attach_ranks(6);
  for (const uint32_t rank : {1, 0, 1}) {
    const uint32_t victim = stage.members("ocean")[rank];
    ranks[victim - 1]->program().kill();
    stage.settle();
  }
  const auto ocean = stage.members("ocean");
  EXPECT_EQ(stage.version("ocean"), 4);
  EXPECT_GT(std::min(ocean[0], ocean[1]), 3);
  EXPECT_EQ(ocean[2], 3);
}

TEST(KnownSetFaults, LeaversUseNoSpares) {
  Stage stage({.nodes = 3}, ocean_of(3));
  const auto ranks = stage.attach_ranks(6);
  ranks[0]->program().kill();
  stage.settle();
  for (const uint32_t member : stage.members("ocean")) {
    EXPECT_EQ(stage.call(*ranks[member - 1], LeaveCall{}).status, PSET_OK);
  }
  stage.settle();
  EXPECT_EQ(stage.daemon(0).node().directory().spare_count(), 2);
}

TEST(KnownSetFaults, ReverseOrderSurvivesARepairAndARestart) {
  Stage stage({.nodes = 3}, ocean_of(4));
  const auto ranks = stage.attach_ranks(5);
  ASSERT_EQ(stage.publish(*ranks[0], create("back", {4, 3, 2, 1})).status, PSET_OK);
  ranks[2]->program().kill();
  stage.settle();
  stage.restart_all_daemons();
  for (const uint32_t rank : {0, 1, 3, 4}) {
    const Answer latest = stage.call(*ranks[rank], LatestCall{});
    EXPECT_THAT(expand(latest.view->find("back")->members.runs()), ElementsAre(4, 5, 2, 1));
  }
}

TEST(KnownSetFaults, VersionsGoOnUpwardAfterADeleteAndARestart) {
  Stage stage(3);
  Process& tool = stage.observer(1);
  ASSERT_EQ(stage.publish(tool, create("ice")).status, PSET_OK);
  ASSERT_EQ(stage.publish(tool, change({EditKind::kDelete, {"ice", Version(1)}})).status, PSET_OK);
  stage.restart_all_daemons();
  ASSERT_EQ(stage.publish(tool, create("ice")).status, PSET_OK);
  EXPECT_EQ(stage.version("ice"), 2);
}

TEST(KnownSetFaults, AnotherSetsLossLeavesAMeetingAlone) {
  Stage stage({.nodes = 3}, {.sets = {{"ocean", {{0, 2, 1}}}, {"air", {{2, 1, 1}}}}});
  const auto ranks = stage.attach_ranks(4);
  const SetName ocean{"ocean", Version(1)};
  const Pending early = stage.start(*ranks[0], MeetCall{ocean, 7});
  stage.power_off(2);
  ASSERT_TRUE(stage.eventually([&] { return stage.version("air") == 2; }));

  EXPECT_EQ(stage.call(*ranks[1], MeetCall{ocean, 9}).value, 7);
  EXPECT_EQ(stage.finish(early).meeting, 1);
  EXPECT_EQ(stage.version("ocean"), 1);
}

TEST(KnownSetFaults, AnEmptyPoolShowsAsAVacantRank) {
  Stage stage({.nodes = 3}, ocean_of(2));
  const auto ranks = stage.attach_ranks(4);
  for (const uint32_t rank : {2, 0}) ranks[rank]->program().kill();
  stage.settle();
  EXPECT_THAT(stage.members("ocean"), ElementsAre(4, 2));
  ranks[3]->program().kill();
  stage.settle();
  EXPECT_THAT(stage.members("ocean"), ElementsAre(PSET_VACANT, 2));
  EXPECT_THAT(stage.call(*ranks[1], RebuildCall{"ocean"}, 1s).message,
              HasSubstr("vacant ranks: 0"));
}

TEST(KnownSetFaults, LateReportsOfADeathEvictNobodyElse) {
  Stage stage({.nodes = 3}, ocean_of(2));
  const auto ranks = stage.attach_ranks(2);
  ranks[1]->program().kill();
  stage.settle();
  const Process& again = stage.attach(1, 1);
  Daemon& reporter = stage.daemon(1);
  for (int repeat = 0; repeat < 5; ++repeat) {
    reporter.post([&] { reporter.node().report(reporter.now(), {ranks[1]->id()}); });
    stage.run_for(500ms);
  }
  EXPECT_THAT(stage.members("ocean"), ElementsAre(1, again.id().value));
}

TEST(KnownSetFaults, EveryMemberAskingForANewerVersionMakesOne) {
  Stage stage({.nodes = 9, .settings = {.fanout = 2}}, ocean_of(18));
  std::vector<Pending> rebuilds;
  for (Process* rank : stage.attach_ranks(18)) {
    rebuilds.push_back(stage.start(*rank, RebuildCall{"ocean", 0, Version(1)}));
    stage.run_for(700us);
  }
  for (const Pending& rebuild : rebuilds) EXPECT_EQ(stage.finish(rebuild).status, PSET_OK);
  stage.run_for(3s);
  EXPECT_EQ(stage.version("ocean"), 2);
}

}  // namespace
}  // namespace pset::sim
