#include "job.hpp"

namespace pset::test {
namespace {

TEST(Meeting, HoldsOnceEveryMemberHasComeWithTheLeastValue) {
  Job job(kCoupled, 6);
  job.arrive(at("ocean", 1), 1, {3, 1, 3}, 20);
  job.arrive(at("ocean", 1), 1, {5, 6}, 1);
  job.arrive(at("ocean", 1), 1, {2, 1}, 10);
  EXPECT_FALSE(job.step());
  job.arrive(at("ocean", 1), 1, {4});
  job.settle();
  ASSERT_EQ(job.met.size(), 1);
  EXPECT_EQ(job.met[0].value, 10);
  EXPECT_EQ(job.view().meetings("ocean"), 1);
}

TEST(Meeting, CountsOnlyArrivalsForTheNextMeetingOfTheCurrentVersion) {
  Job job(kCoupled, 6);
  for (const uint64_t meeting : {2, 1, 1, 3, 0}) {
    job.arrive(at("ice", 1), meeting, {4, 5, 6});
    job.settle();
  }
  job.arrive(at("ice", 2), 2, {4, 5, 6});
  job.arrive(at("absent", 1), 1, {4, 5, 6});
  job.settle();
  EXPECT_EQ(job.met.size(), 1);
  job.elect();
  job.arrive(at("ice", 1), 2, {4, 5, 6});
  job.settle();
  EXPECT_EQ(job.view().meetings("ice"), 2);
}

TEST(Meeting, YieldsToADeathAndStartsAfreshOnTheNewVersion) {
  Job job(kCoupled, 7);
  job.arrive(at("ice", 1), 1, {4, 5, 6});
  job.kill({6});
  job.arrive(at("ice", 2), 1, {7});
  job.settle();
  EXPECT_TRUE(job.met.empty());
  job.arrive(at("ice", 2), 1, {4, 5});
  job.settle();
  EXPECT_EQ(job.met.size(), 1);
}

TEST(Meeting, IsUntouchedByADeathInAnotherSet) {
  Job job(kCoupled, 7);
  job.arrive(at("ocean", 1), 1, {1, 2});
  job.planner->evict_node(NodeId(5), Cause::kNodeSilent);
  job.settle();
  job.arrive(at("ocean", 1), 1, {3, 4});
  job.settle();
  ASSERT_EQ(job.met.size(), 1);
  EXPECT_EQ(job.met[0].set, at("ocean", 1));
}

TEST(Meeting, WithAVacantRankIsStuckAndSaysWhy) {
  Job job(kCoupled, 6);
  job.kill({2});
  job.arrive(at("coupled", 2), 1, {0, 1, 2, 3, 4, vacancy_of(ProcessId(2))});
  EXPECT_TRUE(job.planner->stuck_meetings(job.now + 200ms).empty());
  const std::vector<StuckMeeting> stuck = job.planner->stuck_meetings(job.now + 201ms);
  ASSERT_EQ(stuck.size(), 1);
  EXPECT_EQ(stuck[0].missing_count, 3);
  EXPECT_EQ(expand(stuck[0].missing_ranks), (Ids{1, 4, 5}));
  job.arrive(at("coupled", 2), 1, {5, 6});
  EXPECT_FALSE(job.step());
}

TEST(Meeting, EveryStuckOneIsToldOfInTurnAndTheOldestAlways) {
  Job job(kCoupled, 6);
  for (int number = 0; number < 100; ++number) {
    const std::string name = fmt::format("task{}", number);
    ASSERT_THAT(job.publish({create(name, {1, 2})}), IsOk());
    job.arrive(at(name, 1), 1, {1});
    job.pass(1ms);
  }
  std::set<std::string> told;
  for (int beats = 0; beats < 4; ++beats) {
    const std::vector<StuckMeeting> stuck = job.planner->stuck_meetings(job.now + 1s);
    EXPECT_EQ(stuck.at(0).set.name, "task0");
    EXPECT_LE(stuck.size(), 32);
    for (const StuckMeeting& one : stuck) told.insert(one.set.name);
  }
  EXPECT_EQ(told.size(), 100);
}

}  // namespace
}  // namespace pset::test
