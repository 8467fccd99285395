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

// Ranks 0 and 1 are "ocean", and rank 2 is alone in "ice". Every daemon has just restarted.
class LargeRestart : public testing::Test {
 protected:
  void SetUp() override {
    const Machines leaves = stage_.leaves();
    for (uint32_t rank = 0; rank < 3; ++rank) {
      homes_.push_back(leaves[100 * (rank + 1)]);
      ranks_.push_back(&stage_.attach(homes_.back(), rank));
    }
    stage_.run_for(9s);
    stage_.restart_all_daemons();
    ASSERT_TRUE(stage_.eventually([&] { return stage_.daemon(homes_[0]).status().good_standing; }));
  }

  // Returns when the next beat has told what followed from the meeting.
  void meet(const std::string& name, std::span<Process* const> members) {
    std::vector<Pending> meetings;
    for (Process* member : members) {
      meetings.push_back(stage_.start(*member, MeetCall{{name, Version(1)}, 0}));
    }
    for (const Pending& meeting : meetings) ASSERT_EQ(stage_.finish(meeting).status, PSET_OK);
    stage_.run_for(Settings().beat_interval());
  }

  Stage stage_{{.nodes = kNodes}, {.sets = {{"ocean", {{0, 2, 1}}}, {"ice", {{2, 1, 1}}}}}};
  Machines homes_;
  std::vector<Process*> ranks_;
};

TEST_F(LargeRestart, WaitsLongerForASilentNodeUntilItIsOver) {
  const Duration in_launch = time_to_evict(stage_, homes_[0]);
  EXPECT_GT(in_launch, 2500ms);
  EXPECT_LT(in_launch, 3500ms);
  stage_.run_for(6s);
  EXPECT_LT(time_to_evict(stage_, homes_[1]), 1300ms);
}

TEST_F(LargeRestart, EndsForGoodWhenMostOfTheJobHasMet) {
  meet("ocean", std::span(ranks_).first(2));
  EXPECT_LT(time_to_evict(stage_, homes_[0]), 1300ms);
}

TEST_F(LargeRestart, OutlastsALullAndAMeetingOfAFew) {
  meet("ice", std::span(ranks_).last(1));
  stage_.run_for(3s);
  EXPECT_GT(time_to_evict(stage_, homes_[0]), 2500ms);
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
