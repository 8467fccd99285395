#include "job.hpp"

namespace pset::test {
namespace {

// Processes 1-40, on nodes 0-39, are the ocean. There is no spare.
class Crowd : public testing::Test {
 protected:
  void send_spare(uint32_t node = 100) { job.send(Attach{.spare = true}, 0, node); }
  // A round for one spare takes `time`, and another spare comes meanwhile.
  void overlap(Duration time) {
    send_spare();
    ASSERT_TRUE(job.step());
    job.now += time;
    send_spare();
    ASSERT_FALSE(job.step());
  }
  void trickle(int spares, Duration gap) {
    for (int spare = 0; spare < spares; ++spare) {
      send_spare();
      while (job.step()) continue;
      job.pass(gap);
    }
  }
  // The job has been idle for long, and has so many vacancies.
  void lose(uint32_t ranks) {
    job.step();
    job.kill(expand({{1, ranks}}));
    job.pass(1min);
  }
  uint32_t vacancies() { return job.view().find("ocean")->members.vacancies(); }
  bool is_launching(uint32_t node) { return job.planner->is_launching(job.now, NodeId(node)); }

  Job job{R"(set = [{name = "ocean", ranks = "0-39"}])", 40};
};

TEST_F(Crowd, WaitsFourRoundsForMore) {
  overlap(10ms);
  EXPECT_EQ(job.planner->deadline(), job.now + 40ms);
  job.pass(39ms);
  send_spare();
  job.settle();
  EXPECT_EQ(job.directory.spare_count(), 1);
  const Index before = job.applied();
  job.pass(1ms);
  EXPECT_EQ(job.directory.spare_count(), 3);
  EXPECT_EQ(job.applied(), before.next());
}

TEST_F(Crowd, WaitsHalfASecondAtMost) {
  overlap(2s);
  EXPECT_EQ(job.planner->deadline(), job.now + 500ms);
}

TEST_F(Crowd, DoesNotWaitOnceItFillsABatch) {
  overlap(10ms);
  for (int spare = 0; spare < 5200; ++spare) send_spare();
  EXPECT_TRUE(job.step());
}

TEST_F(Crowd, DelaysNoDeathAndFillsItsRank) {
  overlap(10ms);
  job.kill({1, 2});
  EXPECT_EQ(job.current("ocean"), at("ocean", 2));
  EXPECT_EQ(vacancies(), 0);
}

TEST_F(Crowd, DelaysNoPublish) {
  overlap(10ms);
  EXPECT_THAT(job.publish({create("io", {1})}), IsOk());
}

TEST_F(Crowd, OneAfterAnotherNeverWaits) {
  for (int spare = 0; spare < 5; ++spare) {
    send_spare();
    EXPECT_TRUE(job.step());
    job.now += 10ms;
    EXPECT_FALSE(job.step());
  }
}

TEST_F(Crowd, ATrickleMakesOneVersionAtItsStartAndOneWhenItFillsTheSet) {
  lose(20);
  trickle(20, 100ms);
  EXPECT_EQ(vacancies(), 0);
  EXPECT_EQ(job.current("ocean"), at("ocean", 4));
}

TEST_F(Crowd, ThatIsTooSmallIsEnlistedWhenItEnds) {
  lose(20);
  send_spare();
  send_spare();
  job.settle();
  job.step();
  job.pass(499ms);
  EXPECT_EQ(vacancies(), 20);
  job.pass(1ms);
  EXPECT_EQ(vacancies(), 18);
}

TEST_F(Crowd, ThatNeverEndsIsEnlistedEveryThreeSeconds) {
  lose(40);
  trickle(10, 400ms);
  EXPECT_EQ(job.current("ocean"), at("ocean", 4));
  EXPECT_EQ(vacancies(), 31);
}

TEST_F(Crowd, FillsVacanciesBeforeAPublishCanTakeItsSpares) {
  lose(20);
  send_spare();
  send_spare();
  job.settle();
  EXPECT_THAT(job.publish({create("io", {40})}), IsOk());
  EXPECT_EQ(vacancies(), 18);
  EXPECT_LT(job.view().find("ocean")->epoch, job.view().find("io")->epoch);
}

TEST_F(Crowd, ANodeIsLaunchingForEightSecondsIfRanksStayVacant) {
  lose(2);
  job.attach({.spare = true}, 100);
  EXPECT_FALSE(is_launching(10));
  job.pass(7999ms);
  EXPECT_TRUE(is_launching(100));
  job.pass(1ms);
  EXPECT_FALSE(is_launching(100));
}

TEST_F(Crowd, NoNodeIsLaunchingOnceTheJobIsWhole) {
  EXPECT_FALSE(is_launching(10));
  lose(2);
  job.attach({.spare = true}, 100);
  job.attach({.spare = true}, 101);
  job.kill({3});
  EXPECT_FALSE(is_launching(100));
}

TEST_F(Crowd, NoNodeIsLaunchingOnceAPublishHasMadeTheJobWhole) {
  lose(2);
  job.attach({.spare = true}, 100);
  EXPECT_THAT(job.publish({edit(EditKind::kDelete, job.current("ocean"))}), IsOk());
  EXPECT_FALSE(is_launching(100));
}

TEST_F(Crowd, ARejoinIsNoLaunch) {
  lose(2);
  job.attach({.spare = true, .previous = ProcessId(1)}, 0);
  EXPECT_FALSE(is_launching(0));
}

TEST_F(Crowd, ANewCoordinatorAllowsForTheRestOfALaunch) {
  lose(2);
  job.attach({.spare = true}, 100);
  job.pass(5s);
  job.elect();
  job.settle();
  EXPECT_TRUE(is_launching(100));
  job.pass(3s);
  EXPECT_FALSE(is_launching(100));
}

TEST_F(Crowd, ANewCoordinatorAllowsForNoLaunchOnANodeThatHadNone) {
  lose(2);
  job.attach({.spare = true}, 100);
  job.elect();
  job.settle();
  EXPECT_FALSE(is_launching(10));
}

TEST_F(Crowd, ElectionsDoNotRenewALaunchThatAFastClockTimed) {
  lose(2);
  job.attach({.spare = true}, 100);
  job.wall_offset -= 1h;
  for (int election = 0; election < 3; ++election) {
    job.pass(5s);
    job.elect();
    job.settle();
  }
  EXPECT_FALSE(is_launching(100));
}

TEST_F(Crowd, ANewCoordinatorOfAWholeJobAllowsForNoLaunch) {
  job.elect();
  job.settle();
  EXPECT_FALSE(is_launching(10));
}

}  // namespace
}  // namespace pset::test
