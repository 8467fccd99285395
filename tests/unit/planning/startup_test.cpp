#include "job.hpp"

namespace pset::test {
namespace {

TEST(Startup, GivesRanksTheirIdsAndEveryoneElseFreshOnes) {
  Job job(R"(spares = "4"
             set = [{name = "a", ranks = "0-1,3"}])");
  const auto is_spare = [&](uint32_t id) {
    return job.directory.processes().is_spare(ProcessId(id));
  };
  EXPECT_EQ(job.attach({.label = {0, 3}, .spare = true}, 0), 6);
  EXPECT_EQ(job.attach({.label = {1, 3}}, 0), 7);
  EXPECT_EQ(job.attach_rank(3), 4);
  EXPECT_EQ(job.attach_rank(3), 8);
  EXPECT_EQ(job.attach_rank(99), 9);
  EXPECT_EQ(job.attach_rank(4), 5);
  EXPECT_EQ(job.attach_rank(2), 3);
  EXPECT_THAT((Ids{5, 6, 7, 8, 9}), testing::Each(testing::Truly(is_spare)));
  EXPECT_EQ(job.directory.spare_count(), 5);
  EXPECT_EQ(job.directory.live_count(), 7);
}

TEST(Startup, MakesEachSetWhenItsRanksHaveCome) {
  Job job(kCoupled, 5);
  EXPECT_EQ(job.show("ocean"), "ocean@1: 1 2 3 4");
  EXPECT_EQ(job.show("ice"), "none");
  EXPECT_THAT(job.publish({create("ice", {1})}), IsRefused(PSET_CONFLICT, "in the layout"));
  EXPECT_THAT(job.publish({edit(EditKind::kDelete, at("ocean", 1))}),
              IsRefused(PSET_CONFLICT, "the union coupled"));
  job.attach_rank(5);
  EXPECT_EQ(job.show("coupled"), "coupled@1: 1 2 3 4 5 6");
  EXPECT_EQ(job.planner->deadline(), kNever);
}

TEST(Startup, GivesALateSetTheSpareThatAnEarlierOneGot) {
  Job job(kCoupled, 5);
  for (const uint32_t rank : {6, 7, 8}) job.attach_rank(rank);
  job.kill({4, 5});
  job.kill({7});
  job.elect();
  job.attach_rank(5);
  EXPECT_EQ(job.show("ocean"), "ocean@3: 1 2 3 8");
  EXPECT_EQ(job.show("ice"), "ice@1: 8 9 6");
}

TEST(Startup, HonoursTheLaunchOfASetThatIsStillWaiting) {
  Job job(R"(set = [{name = "a", ranks = "0"}, {name = "mpi", ranks = "0-1", same_launch = true}])",
          1);
  job.attach({.label = {1, 0}}, 0);
  job.kill({1});
  job.attach_rank(1);
  EXPECT_EQ(job.attach_rank(2), 4);
  EXPECT_EQ(job.show("mpi"), "mpi@2: 4 2");
}

TEST(Startup, GivesUpOnNoRankWhoseAttachHasWaitedThroughTheLimit) {
  for (const bool ordered : {false, true}) {
    Job job(kCoupled, 1);
    for (const uint32_t rank : {1, 2, 3, 4}) job.send(Attach{.label = {0, rank}}, 0, rank);
    if (ordered) job.send(Drain{.node = NodeId(9)});
    job.now += 2min;
    job.step(0);
    job.settle();
    EXPECT_EQ(job.show("coupled"), "coupled@1: 1 2 3 4 5 0") << ordered;
  }
}

TEST(Startup, GivesUpOnMissingRanksAMinuteAfterTheFirstAttach) {
  Job job(kCoupled);
  job.pass(1h);
  for (const uint32_t rank : {0, 1, 2, 4, 6}) job.attach_rank(rank);
  job.pass(30s);
  job.elect();
  job.pass(29s);
  EXPECT_EQ(job.view().epoch(), Epoch(0));
  job.pass(1s);
  EXPECT_EQ(job.show("coupled"), "coupled@1: 1 2 3 7 5 0");
  EXPECT_FALSE(job.directory.process(ProcessId(6)).has_value());
  EXPECT_EQ(job.attach_rank(5), 8);
  EXPECT_EQ(job.show("ice"), "ice@2: 7 5 8");
}

TEST(Startup, LetsRanksThatWaitedOutAnOutageReachTheNewCoordinator) {
  Job job(kCoupled, 5);
  job.now += 10min;
  job.elect();
  job.pass(500ms);
  EXPECT_EQ(job.attach_rank(5), 6);
}

TEST(Startup, TakesAWholeJobsAttachesAtOnceInBoundedBatches) {
  const Job job(R"(set = [{name = "all", ranks = "0-39999"}])", 40800);
  EXPECT_EQ(job.attached.size(), 40800);
  EXPECT_EQ(job.directory.spare_count(), 800);
  EXPECT_EQ(format_ranges(job.view().find("all")->members.runs()), "1-40000");
  for (const std::string& entry : job.log) EXPECT_LT(entry.size(), 256 << 10);
}

TEST(Startup, BoundsTheBatchesOfAttachesThatComeInNoOrder) {
  Job job(R"(set = [{name = "all", ranks = "0-39999"}])", 0);
  for (uint32_t count = 0; count < 40000; ++count) {
    const uint32_t rank = (count * 7919 + count / 2 % 2 * 20000) % 40000;
    job.send(Attach{.label = {0, rank}}, 0, rank / 16);
  }
  job.settle();
  EXPECT_EQ(job.attached.size(), 40000);
  for (const std::string& entry : job.log) EXPECT_LT(entry.size(), 400 << 10);
}

TEST(Startup, ReplacesAWholeJobInFewSmallEntries) {
  Job job(R"(set = [{name = "all", ranks = "0-39999"}])", 40000);
  const size_t before = job.log.size();
  for (uint32_t rank = 0; rank < 40000; ++rank) job.send(Attach{.label = {0, rank}}, 0, rank / 16);
  job.kill(expand({{1, 40000}}));
  EXPECT_EQ(format_ranges(job.view().find("all")->members.runs()), "40001-80000");
  EXPECT_LE(job.log.size() - before, 2);
  for (const std::string& entry : job.log) EXPECT_LT(entry.size(), 256 << 10);
}

}  // namespace
}  // namespace pset::test
