#include "job.hpp"

namespace pset::test {
namespace {

// Processes 1-40, on nodes 0-39, are the ocean. There is no spare.
class Crowd : public testing::Test {
 protected:
  void send_spare(uint32_t node = 100) { job.send(Attach{.spare = true}, 0, node); }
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

  Job job{R"(set = [{name = "ocean", ranks = "0-39"}])", 40};
};

TEST_F(Crowd, StaysOutOfAnUrgentRound) {
  job.attach({.spare = true}, 100);
  send_spare();
  const RequestId publish = job.send(Publish{{create("io", {2})}}).id;
  EXPECT_FALSE(job.step(0));
  job.planner->evict({ProcessId(1)});
  ASSERT_TRUE(job.step(0));
  EXPECT_EQ(vacancies(), 0);
  EXPECT_EQ(job.directory.spare_count(), 0);
  EXPECT_FALSE(job.outcomes.contains(publish));
  EXPECT_TRUE(job.planner->has_bulk());
}

TEST_F(Crowd, JoinsARepairThatLacksSpares) {
  send_spare();
  job.planner->evict({ProcessId(1)});
  ASSERT_TRUE(job.step(0));
  EXPECT_EQ(job.current("ocean"), at("ocean", 2));
  EXPECT_EQ(vacancies(), 0);
}

TEST_F(Crowd, IsUrgentOnceItIsAllThatTheJobLacks) {
  lose(2);
  send_spare();
  EXPECT_FALSE(job.step(0));
  send_spare();
  EXPECT_TRUE(job.step(0));
  EXPECT_EQ(vacancies(), 0);
}

TEST_F(Crowd, ATrickleMakesOneVersionAtItsStartAndOneWhenItFillsTheSet) {
  lose(20);
  trickle(20, 90ms);
  EXPECT_EQ(vacancies(), 0);
  EXPECT_EQ(job.current("ocean"), at("ocean", 4));
}

TEST_F(Crowd, ThatIsTooSmallIsEnlistedEveryTwoSeconds) {
  lose(40);
  trickle(4, 400ms);
  job.pass(399ms);
  EXPECT_EQ(vacancies(), 39);
  job.pass(1ms);
  EXPECT_EQ(vacancies(), 36);
}

TEST_F(Crowd, FillsVacanciesBeforeAPublishCanTakeItsSpares) {
  lose(20);
  trickle(2, 1ms);
  ASSERT_EQ(vacancies(), 19);
  EXPECT_THAT(job.publish({create("io", {40})}), IsOk());
  EXPECT_EQ(vacancies(), 18);
  EXPECT_LT(job.view().find("ocean")->epoch, job.view().find("io")->epoch);
}

}  // namespace
}  // namespace pset::test
