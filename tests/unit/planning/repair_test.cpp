#include <ctime>
#include <numeric>
#include <random>

#include "job.hpp"

namespace pset::test {
namespace {

TEST(Repair, MendsOverlappingSetsAndTheirUnionInOneEpoch) {
  Job job(kCoupled, 9);
  job.kill({2, 4, 6});
  EXPECT_EQ(job.view().epoch(), Epoch(2));
  EXPECT_EQ(job.show("ocean"), "ocean@2: 1 7 3 8");
  EXPECT_EQ(job.show("ice"), "ice@2: 8 5 9");
  EXPECT_EQ(job.show("coupled"), "coupled@2: 1 7 3 8 5 9");
}

TEST(Repair, ReplacesAReplacementAndMovesNoSurvivor) {
  Job job(kCoupled, 9);
  for (const uint32_t victim : {2, 1, 7}) job.kill({victim});
  EXPECT_EQ(job.show("ocean"), "ocean@4: 8 9 3 4");
  EXPECT_EQ(job.show("ice"), "ice@1: 4 5 6");
}

TEST(Repair, UsesNoSpareForThoseWhoLeave) {
  Job job(kCoupled, 9);
  job.kill({1});
  for (const uint32_t id : {2, 3, 4, 5, 6, 7}) EXPECT_THAT(job.ask(Leave{}, id), IsOk());
  job.elect();
  job.attach_rank(20);
  EXPECT_EQ(job.show("coupled"), "coupled@8: 0 0 0 0 0 0");
  EXPECT_EQ(job.directory.spare_count(), 3);
}

TEST(Repair, ShowsAShortageAndUsesNoSpareTwice) {
  Job job(kCoupled, 8);
  job.kill({7});
  EXPECT_EQ(job.view().epoch(), Epoch(1));
  job.kill({1});
  EXPECT_EQ(job.show("ocean"), "ocean@2: 8 2 3 4");
  job.kill({8});
  EXPECT_EQ(job.show("ocean"), "ocean@3: 0 2 3 4");
  EXPECT_EQ(job.directory.spare_count(), 0);
}

TEST(Repair, FillsOneProcesssVacanciesTogetherUnderANewCoordinator) {
  Job job(kCoupled, 6);
  job.kill({4, 5});
  EXPECT_EQ(job.show("coupled"), "coupled@2: 1 2 3 0 0 6");
  job.elect();
  EXPECT_EQ(job.attach_rank(6), 7);
  EXPECT_EQ(job.show("ocean"), "ocean@3: 1 2 3 7");
  EXPECT_EQ(job.show("ice"), "ice@3: 7 0 6");
  EXPECT_EQ(job.show("coupled"), "coupled@3: 1 2 3 7 0 6");
}

TEST(Repair, LogsAListWholeIfThatIsShorterThanItsSplices) {
  Job job(R"(set = [{name = "all", ranks = "0-3999"}])", 4000);
  Ids even;
  for (uint32_t id = 2; id <= 4000; id += 2) even.push_back(id);
  job.kill(even);
  const SetChange repair = job.batch(job.applied()).changes.back().sets.at(0);
  EXPECT_LT(encode(repair).size(), 6 * 4000);
  EXPECT_TRUE(repair.whole);
  EXPECT_EQ(ids_of(*job.history(at("all", 1)).value()).at(1), 2);
  EXPECT_EQ(ids_of(*job.view().find("all")).at(1), 0);
}

TEST(Repair, IgnoresADeathThatIsReportedAgain) {
  Job job(kCoupled, 9);
  job.planner->evict({ProcessId(2)});
  job.kill({2});
  job.elect();
  job.kill({2, 0, 500});
  EXPECT_EQ(job.show("ocean"), "ocean@2: 1 7 3 4");
  EXPECT_EQ(job.directory.spare_count(), 2);
}

TEST(Repair, ShrinksWithoutASpare) {
  Job job(R"(set = [{name = "pool", ranks = "0-3", on_failure = "shrink"},
                    {name = "core", ranks = "1"}, {name = "all", union = ["pool", "core"]}])",
          6);
  job.kill({1, 2});
  EXPECT_THAT(job.ask(Leave{}, 4), IsOk());
  EXPECT_EQ(job.show("pool"), "pool@3: 3");
  EXPECT_EQ(job.show("all"), "all@3: 3 5");
  EXPECT_EQ(job.directory.spare_count(), 1);
}

TEST(Repair, KeepsSparesOfALaunchForTheSetsThatNeedThem) {
  Job job(
      R"(set = [{name = "any", ranks = "0-2"}, {name = "mpi", ranks = "1-2", same_launch = true}])",
      4);
  EXPECT_EQ(job.attach({.label = {1, 0}}, 9), 5);
  EXPECT_EQ(job.attach({.label = {1, 1}}, 9), 6);
  job.kill({1, 2, 3});
  EXPECT_EQ(job.show("any"), "any@2: 5 4 0");
  EXPECT_EQ(job.show("mpi"), "mpi@2: 4 0");
}

TEST(Repair, LeavesARankThatKeepsCrashingVacantForTenMinutes) {
  Job job(kCoupled, 20);
  for (const uint32_t victim : {1, 7, 8, 9, 10}) {
    job.pass(1min);
    job.kill({victim});
  }
  EXPECT_EQ(job.show("ocean"), "ocean@6: 0 2 3 4");
  job.elect();
  job.pass(6min - 1ms);
  EXPECT_EQ(job.show("ocean"), "ocean@6: 0 2 3 4");
  job.pass(1ms);
  EXPECT_EQ(job.show("ocean"), "ocean@7: 11 2 3 4");
  EXPECT_EQ(job.planner->deadline(), kNever);
}

TEST(Repair, HoldsOnlyCrashesAgainstARank) {
  Job job(kCoupled, 20);
  for (const uint32_t victim : {1, 7, 8, 9, 10, 11}) job.kill({victim}, Cause::kFrozen);
  EXPECT_EQ(job.show("ocean"), "ocean@7: 12 2 3 4");
}

TEST(Repair, ReplacesAMemberThatRejoins) {
  Job job(kCoupled, 6);
  EXPECT_EQ(job.attach({.label = {0, 1}, .previous = ProcessId(2)}, 1), 7);
  EXPECT_EQ(job.show("ocean"), "ocean@2: 1 7 3 4");
  EXPECT_EQ(job.directory.live_processes_on(NodeId(1)), std::vector{ProcessId(7)});
}

TEST(Repair, TakesSparesOnLateOrFlappingNodesLast) {
  Job job(kCoupled, 8);
  job.planner->evict_node(NodeId(6), Cause::kNodeSilent);
  job.settle();
  EXPECT_EQ(job.attach_rank(6), 9);
  EXPECT_EQ(job.attach_rank(9), 10);
  job.late.set(NodeId(7));
  for (const uint32_t victim : {1, 2, 3}) job.kill({victim});
  EXPECT_EQ(job.show("ocean"), "ocean@4: 10 8 9 4");
}

TEST(Repair, DrainReplacesMembersAndBarsSpares) {
  Job job(kCoupled, 6);
  EXPECT_EQ(job.attach({.spare = true}, 3), 7);
  EXPECT_THAT(job.ask(Drain{NodeId(3)}), IsRefused(PSET_CONFLICT, "1 rank vacant"));
  EXPECT_THAT(job.ask(Drain{.node = NodeId(3), .forced = true}), IsOk());
  EXPECT_EQ(job.show("ice"), "ice@2: 0 5 6");
  EXPECT_THAT(job.publish({create("x", {7})}), IsRefused(PSET_CONFLICT, "drained"));
  EXPECT_THAT(job.ask(Drain{NodeId(3), false}), IsOk());
  EXPECT_EQ(job.show("ice"), "ice@3: 7 5 6");
  EXPECT_THAT(job.ask(Drain{NodeId(kMaxNodes)}), IsRefused(PSET_BAD_ARGUMENT, "no node"));
}

TEST(Repair, AttachesNobodyOnANodeThatIsEvictedMeanwhile) {
  Job job(kCoupled, 6);
  job.send(Attach{.spare = true}, 0, 2);
  job.planner->evict_node(NodeId(2), Cause::kNodeRetired);
  job.settle();
  EXPECT_FALSE(job.directory.has_live_processes(NodeId(2)));
}

// Every rank of the ocean is vacant, and a spare for each is waiting to attach.
class Flood : public testing::Test {
 protected:
  static constexpr uint32_t kRanks = 80'000;  // four batches

  Flood() {
    job.kill(expand({{3, kRanks}}));
    for (uint32_t rank = 0; rank < kRanks; ++rank) job.send(Attach{.spare = true});
  }
  uint32_t vacancies() { return job.view().find("ocean")->members.vacancies(); }

  Job job{R"(set = [{name = "ice", ranks = "0-1"}, {name = "ocean", ranks = "2-80001"}])",
          kRanks + 2};
};

TEST_F(Flood, FillsTheVacanciesInOneEpoch) {
  job.settle();
  EXPECT_EQ(job.current("ocean"), at("ocean", 3));
  EXPECT_EQ(vacancies(), 0);
}

TEST_F(Flood, DelaysNoRepairOfADeath) {
  job.step();
  job.planner->evict({ProcessId(2)});
  job.step();
  EXPECT_EQ(job.show("ice"), "ice@2: 1 80003");
}

TEST_F(Flood, HoldsBackItsSparesForAWhileOnly) {
  job.step();
  EXPECT_EQ(vacancies(), kRanks);
  job.now += 3s;
  job.step();
  EXPECT_LT(vacancies(), kRanks);
  EXPECT_GT(vacancies(), 0);
}

TEST_F(Flood, GetsItsEpochFromTheNextCoordinator) {
  job.step();
  job.elect();
  job.settle();
  EXPECT_LT(vacancies(), kRanks);
}

TEST(Repair, LogsAFewBytesForOneRankOfALongShuffledUnion) {
  Job job(R"(set = [{name = "all", ranks = "0-39999"}])", 40800);
  Ids shuffled(30000);
  std::iota(shuffled.begin(), shuffled.end(), 1);
  std::ranges::shuffle(shuffled, std::mt19937(1));
  ASSERT_THAT(job.publish({create("odd", shuffled),
                           combine(EditKind::kUnion, "both", {at("odd", 0), at("all", 1)})}),
              IsOk());
  job.kill({shuffled[777]});
  EXPECT_EQ(job.view().find("both")->members.rank_of(ProcessId(40001)), 777);
  EXPECT_LT(job.log.back().size(), 256);
}

// The coordinator sends no beat meanwhile. The limit is the shortest election timeout.
TEST(OpenFaults, DISABLED_AHugeRepairLeavesTimeForBeats) {
  Job job(R"(set = [{name = "all", ranks = "0-39999"}])", 44000);
  Ids shuffled(40000);
  std::iota(shuffled.begin(), shuffled.end(), 1);
  for (uint32_t set = 0; set < 200; ++set) {
    std::ranges::shuffle(shuffled, std::mt19937(set));
    ASSERT_THAT(job.publish({create(fmt::format("odd{}", set), shuffled)}), IsOk());
  }
  for (uint32_t id = 1; id <= 40000; id += 10) job.planner->evict({ProcessId(id), Cause::kCrashed});
  const std::clock_t began = std::clock();
  job.step();
  const std::clock_t busy_ms = (std::clock() - began) / (CLOCKS_PER_SEC / 1000);
  EXPECT_LT(busy_ms, 80);
}

}  // namespace
}  // namespace pset::test
