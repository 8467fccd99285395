// How patient a job is while it starts.
#include <numeric>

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

void meet(Stage& stage, const std::string& name, std::span<Process* const> members) {
  std::vector<Pending> meetings;
  for (Process* member : members) {
    meetings.push_back(stage.start(*member, MeetCall{{name, Version(stage.version(name))}, 0}));
  }
  for (const Pending& meeting : meetings) ASSERT_EQ(stage.finish(meeting).status, PSET_OK);
}

// The first ranks attach at once, 16 to a leaf, when the start of the daemons is long past.
std::vector<Process*> attach_crowd(Stage& stage, uint32_t count,
                                   pset_role role = PSET_ROLE_LAYOUT) {
  stage.run_for(9s);
  const Machines leaves = stage.leaves();
  std::vector<Process*> ranks;
  std::vector<Pending> joins;
  Program* program = nullptr;
  for (uint32_t rank = 0; rank < count; ++rank) {
    if (rank % 16 == 0) program = &stage.population.launch(leaves[rank / 16]);
    ranks.push_back(&program->open(rank, role));
    joins.push_back(stage.start(*ranks.back(), JoinCall{}));
  }
  for (const Pending& join : joins) EXPECT_EQ(stage.finish(join).status, PSET_OK);
  stage.settle();
  return ranks;
}

void stall(Stage& stage, Machine machine, Duration span) {
  stage.daemon(machine).pause();
  stage.run_for(span);
  stage.daemon(machine).resume();
  stage.run_for(200ms);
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
  meet(stage_, "ocean", std::span(ranks_).first(2));
  stage_.run_for(2 * Settings().beat_interval());
  EXPECT_LT(time_to_evict(stage_, homes_[0]), 1300ms);
}

TEST_F(LargeRestart, OutlastsALullAndAMeetingOfAFew) {
  meet(stage_, "ice", std::span(ranks_).last(1));
  stage_.run_for(3s);
  EXPECT_GT(time_to_evict(stage_, homes_[0]), 2500ms);
}

TEST_F(LargeRestart, IsNeitherEndedNorRenewedByAnElection) {
  const auto lose_coordinator = [&] {
    ASSERT_THAT(homes_, testing::Not(testing::Contains(stage_.coordinator())));
    stage_.power_off(stage_.coordinator());
    ASSERT_TRUE(stage_.eventually([&] { return stage_.cluster.coordinator().has_value(); }));
  };
  lose_coordinator();
  EXPECT_GT(time_to_evict(stage_, homes_[0]), 2s);
  stage_.run_for(1s);
  lose_coordinator();
  stage_.run_for(3s);
  EXPECT_LT(time_to_evict(stage_, homes_[1]), 1300ms);
}

TEST_F(LargeRestart, EndsWithoutANodeThatIsJudged) {
  stage_.power_off(stage_.leaves()[500]);
  meet(stage_, "ocean", std::span(ranks_).first(2));
  stage_.run_for(3500ms);
  EXPECT_LT(time_to_evict(stage_, homes_[0]), 1300ms);
}

TEST_F(LargeRestart, EvictsAFrozenProcessInTheUsualTime) {
  stage_.run_for(1s);
  stage_.population.pause_processes(homes_[0]);
  stage_.run_for(4s);
  EXPECT_TRUE(stage_.cluster.sets().live(ProcessId(1)));
  stage_.run_for(1600ms);
  EXPECT_FALSE(stage_.cluster.sets().live(ProcessId(1)));
}

// Absences that were recorded one by one would escape their limit, and could cost the majority.
TEST_F(LargeRestart, RecordsARacksAbsenceInOneRound) {
  const Machines leaves = stage_.leaves();
  const Daemon& coordinator = stage_.daemon(stage_.coordinator());
  stage_.run_for(500ms);
  const Index before = coordinator.status().last;
  for (const Machine machine : std::span(leaves).subspan(500, 16)) {
    stage_.power_off(machine);
    stage_.run_for(100ms);
  }
  stage_.run_for(12s);
  EXPECT_EQ(coordinator.status().last, before.next());
}

TEST(Launch, ANodeThatIsStalledWhileMostOfTheJobMeetsKeepsTheLaunchOn) {
  Stage stage({.nodes = kNodes}, {.sets = {{"ocean", {{0, 880, 1}}}, {"air", {{880, 720, 1}}}}});
  const std::vector<Process*> ranks = attach_crowd(stage, 1600);
  const Machine slow = stage.leaves()[90];
  stage.daemon(slow).pause();
  stage.run_for(400ms);
  meet(stage, "ocean", std::span(ranks).first(880));
  stage.run_for(1400ms);
  stage.daemon(slow).resume();
  stage.run_for(1s);
  EXPECT_EQ(stage.version("air"), 1U);
}

// 640 processes of a crowd are all that live, and have just made "coupler" whole.
void expect_patience_after_their_meeting(Stage& stage, std::span<Process* const> coupler) {
  ASSERT_TRUE(stage.eventually([&] {
    return stage.version("coupler") != 0 &&
           std::ranges::count(stage.members("coupler"), PSET_VACANT) == 0;
  }));
  stage.settle();
  meet(stage, "coupler", coupler);
  stage.run_for(300ms);
  const Machine busy = stage.coordinator();
  const Term term = stage.daemon(busy).status().term;
  stall(stage, busy, 800ms);
  EXPECT_EQ(stage.daemon(stage.coordinator()).status().term, term);
}

Layout coupler_and_ocean() {
  return {.sets = {{"coupler", {{0, 640, 1}}}, {"ocean", {{640, 1920, 1}}}}};
}

TEST(Launch, AMeetingOfTheFirstToAttachDoesNotEndIt) {
  Stage stage({.nodes = kNodes}, coupler_and_ocean());
  expect_patience_after_their_meeting(stage, attach_crowd(stage, 640));
}

TEST(Launch, AMeetingOfTheFirstToComeBackDoesNotEndIt) {
  Stage stage({.nodes = kNodes}, coupler_and_ocean());
  attach_crowd(stage, 2560);
  for (const Machine machine : stage.leaves()) stage.population.kill_processes(machine);
  expect_patience_after_their_meeting(stage, attach_crowd(stage, 640, PSET_ROLE_SPARE));
}

// So many leaves' daemons start again, one every 10 ms.
void restart_leaves(Stage& stage, size_t count) {
  const Machines leaves = stage.leaves();
  for (const Machine machine : std::span(leaves).first(count)) {
    stage.kill_daemon(machine);
    stage.daemon(machine).start();
    stage.run_for(10ms);
  }
  stage.settle();
}

TEST(Launch, BeginsWhenManyDaemonsHaveRestartedButNotARackHoweverOften) {
  for (const size_t restarted : {16, 40}) {
    Stage stage({.nodes = 400}, ocean_of(1));
    const Machine home = stage.leaves().back();
    stage.attach(home, 0);
    stage.run_for(9s);
    for (int count = restarted == 16 ? 4 : 1; count > 0; --count) restart_leaves(stage, restarted);
    const Duration time = time_to_evict(stage, home);
    EXPECT_TRUE(restarted == 40 ? time > 2500ms : time < 1300ms) << restarted;
  }
}

// The retired would not hear of it, and would beat the slowed members in election after election.
TEST(Launch, IsNotBegunByACoordinatorThatIsRetired) {
  Stage stage({.nodes = 600}, ocean_of(1));
  Process& observer = stage.observer(599);
  Machines retired(250);
  std::iota(retired.begin(), retired.end(), 0);
  ASSERT_THAT(retired, testing::Contains(stage.coordinator()));
  stage.run_for(1s);
  stage.cluster.retire(stage.coordinator(), retired);
  for (int ask = 0; ask < 20; ++ask) {
    stage.run_for(100ms);
    stage.start(observer, LatestCall{});
  }
  ASSERT_TRUE(stage.cluster.coordinator().has_value());
  EXPECT_GE(stage.coordinator(), retired.size());
}

TEST(Launch, DaemonsThatComeBackOneByOneShareRounds) {
  Stage stage({.nodes = 100, .sync_time = 20ms}, ocean_of(1));
  stage.run_for(1s);
  const Daemon& coordinator = stage.daemon(stage.coordinator());
  const Index before = coordinator.status().last;
  restart_leaves(stage, 40);
  EXPECT_LE(coordinator.status().last.value - before.value, 8);
}

TEST(Launch, DaemonsThatKeepRestartingHoldUpNoJoinOrRetirement) {
  for (const bool joining : {false, true}) {
    Stage stage({.nodes = 64, .sync_time = 20ms}, ocean_of(1));
    const Machines leaves = stage.leaves();
    for (int turn = 0; turn < 56; ++turn) {
      stage.kill_daemon(leaves[turn % 16]);
      stage.daemon(leaves[turn % 16]).start();
      if (joining && turn == 32) stage.cluster.add_machine().start();
      if (!joining && turn >= 32 && turn % 4 == 0)
        stage.cluster.retire(stage.coordinator(), {leaves.back()});
      stage.run_for(62ms);
    }
    EXPECT_EQ(stage.cluster.voters().size(), joining ? 65 : 63);
  }
}

// Many rounds of attaches wait, and the job still lacks a rank.
class Flood : public testing::Test {
 protected:
  void SetUp() override {
    first_ = &stage_.attach(leaf_, 0);
    stage_.run_for(9s);
    attach_spares(stage_.cluster.all_but({leaf_}), 2000);
  }

  void attach_spares(const Machines& machines, int each) {
    for (const Machine machine : machines) {
      Program& program = stage_.population.launch(machine);
      for (int count = 0; count < each; ++count) {
        stage_.start(program.open(0, PSET_ROLE_SPARE), JoinCall{});
      }
    }
    stage_.run_for(30ms);
  }

  [[nodiscard]] bool is_out_within(Duration limit) {
    return stage_.eventually([&] { return !stage_.cluster.sets().live(ProcessId(1)); }, limit);
  }

  Stage stage_{{.nodes = 64, .sync_time = 200ms},
               {.sets = {{"ocean", {{0, 1, 1}}}, {"ice", {{1, 1, 1}}}}}};
  Machine leaf_ = stage_.leaves().back();
  Process* first_ = nullptr;
};

TEST_F(Flood, HoldsADeathUntilItEbbs) {
  first_->program().kill();
  EXPECT_FALSE(is_out_within(900ms));
  EXPECT_TRUE(is_out_within(2s));
}

// Otherwise the attach would be admitted, and give the node the grace of one that is launching.
TEST_F(Flood, DoesNotHoldTheVerdictOnANodeWhoseAttachIsInIt) {
  attach_spares({leaf_}, 1);
  attach_spares(stage_.cluster.all_but({leaf_}), 800);
  stage_.power_off(leaf_);
  EXPECT_TRUE(is_out_within(2s));
}

TEST(Launch, AnElectionNeitherEndsNorRenewsTheAllowanceForSlowNodes) {
  Stage stage({.nodes = 7}, ocean_of(1));
  const Machine slow = stage.leaves().back();
  stage.attach(slow, 0);
  stage.run_for(1s);
  stage.population.excuse(slow);
  stall(stage, slow, 900ms);
  stage.power_off(stage.coordinator());
  stall(stage, slow, 1600ms);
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
