// What a Machine does otherwise if its world is one of many.
#include "machine_fixture.hpp"

namespace pset::launch {
namespace {

class OneOfMany : public MachineTest {
 protected:
  OneOfMany() { machine_ = Machine({.is_one_of_many = true}); }
};

TEST_F(OneOfMany, ACrashDoesNotWaitForAnotherWorldsLostNode) {
  begin();
  clear_at_ = clocks_.now + 1h;
  EXPECT_EQ(crash(2, SIGSEGV), "start");
  EXPECT_TRUE(released_);
}

TEST_F(OneOfMany, NewMembersWaitForTheLostOnesAndSoDoesACrashMeanwhile) {
  begin();
  clear_at_ = clocks_.now + 1s;
  end_with(Checked{PSET_STATE_CHANGED});
  EXPECT_EQ(meet({}, kOtherShape), "start");
  EXPECT_FALSE(released_);
  end_with(Checked{PSET_STATE_CHANGED});
  EXPECT_EQ(meet({Kind::kRestarted, 0, 1}, kOtherShape), "start");
  EXPECT_FALSE(released_);
  EXPECT_EQ(run_for(1s), "release");
}

TEST_F(OneOfMany, AShutGateStillHoldsTheRanksBack) {
  begin();
  clear_at_ = kNever;
  EXPECT_EQ(crash(2, SIGSEGV), "start");
  EXPECT_FALSE(released_);
}

TEST_F(OneOfMany, ItsOwnTroubleEndsTheWorldAndComesToNoMeeting) {
  begin();
  EXPECT_EQ(step(Unfit{"why", 3, Unfit::Scope::kWorld}), "end:3 kill");
  EXPECT_EQ(step(Unfit{"why", 3, Unfit::Scope::kWorld}), "");
  EXPECT_EQ(step(RanksGone{}), "");
  EXPECT_EQ(step(JobEnded{3}), "quit:3");
}

TEST_F(OneOfMany, TheNodesTroubleMakesItLeave) {
  begin();
  EXPECT_EQ(step(Unfit{"why"}), "say kill");
  EXPECT_EQ(step(RanksGone{}), "quit:1");
}

TEST_F(OneOfMany, ANewcomerThatLacksTheProgramGivesWayAndStaysInTheJob) {
  restarts_ = 1;
  begin();
  EXPECT_EQ(step(RankExited{2, 127}), "kill");
  EXPECT_EQ(step(RanksGone{.ran = false}), "give-way");
  EXPECT_EQ(run_for(1min), "");
  EXPECT_EQ(step(MustStay{}), "arrive");
}

TEST_F(OneOfMany, AWorldThatFailsAgainAfterASwapSuspectsNoFurtherNode) {
  for (const bool follows_swap : {false, true}) {
    Machine machine({.retries = {.limit = 1h}, .is_one_of_many = true});
    std::string suspicion;
    for (uint64_t restarts = 1; restarts < 10; ++restarts) {
      const World world{.restarts = restarts, .nodes = {0}, .local = {{.rank = 0}}};
      const Met met{world, {Kind::kExited, 0, 3}, "", {}, {}, follows_swap && restarts == 1};
      suspicion = std::get<StartRanks>(machine.step(clocks_, met).back()).suspicion;
      std::ignore = machine.step(clocks_, RanksGone{});
    }
    EXPECT_EQ(suspicion.empty(), follows_swap);
  }
}

TEST_F(OneOfMany, OneNodesDoubtOutweighsTheOthersFinish) {
  const Ending doubt{Kind::kFinished, 2, 74};
  EXPECT_LT(doubt.order(), Ending{Kind::kFinished}.order());
  EXPECT_GT(doubt.order(), Ending{Kind::kSuperseded}.order());
  begin();
  EXPECT_EQ(step(RanksGone{}), "arrive");
  EXPECT_EQ(meet(doubt), "end:74");
}

TEST_F(OneOfMany, AFinishCountsOnlyIfNoSlotCanHaveBeenAwayMeanwhile) {
  for (const uint64_t version : {2, 3}) {
    machine_ = Machine({.is_one_of_many = true});
    World world{.set = {"m", Version(1)}, .nodes = {0, 1}, .local = {{.rank = 0}}};
    EXPECT_EQ(step(Met{world}), "start");
    EXPECT_EQ(step(RanksGone{}), "arrive");
    world.set.version = Version(version);
    world.restarts = 1;
    EXPECT_EQ(step(Met{world, {Kind::kFinished}}), version == 2 ? "end:0" : "say start");
  }
}

}  // namespace
}  // namespace pset::launch
