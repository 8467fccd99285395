// Blocks of rank numbers, for programs that are linked to the MPI library.
#include "job.hpp"

namespace pset::test {
namespace {

using testing::ElementsAre;

// Five ranks on nodes of two slots.
class BlocksOfRanks : public testing::Test {
 protected:
  Ids reserve(uint32_t node, std::optional<uint32_t> first = {}) {
    const Outcome outcome = job.ask(Reserve{{first.value_or(2 * node), 2}}, 0, node);
    EXPECT_THAT(outcome, IsOk());
    return expand(outcome.block.value_or(Block()).numbers);
  }
  Ids start(uint32_t node) {
    Ids ids = reserve(node);
    for (uint32_t& number : ids) number = job.attach({.label = {0, number}}, node);
    return ids;
  }
  void start_nodes(uint32_t count) {
    for (uint32_t node = 0; node < count; ++node) start(node);
  }
  std::optional<Cause> departure(uint32_t id) const {
    return job.directory.processes().departure(ProcessId(id));
  }

  Job job{R"(set = [{name = "world", ranks = "0-4"}])"};
};

TEST_F(BlocksOfRanks, NoNumberIsGrantedTwiceUnderAnyCoordinator) {
  EXPECT_THAT(reserve(3), ElementsAre(5, 6));
  EXPECT_THAT(reserve(2), ElementsAre(4, 7));
  EXPECT_THAT(reserve(0), ElementsAre(0, 1));
  job.elect();
  EXPECT_THAT(reserve(4, 1), ElementsAre(2, 8));
  EXPECT_THAT(reserve(0), ElementsAre(9, 10));
}

TEST_F(BlocksOfRanks, ACrashReplacesTheWholeBlockInOneEpochAndSparesStrangers) {
  start_nodes(4);
  const uint32_t stranger = job.attach({.label = {7, 2}, .spare = true}, 1);
  job.kill({3});
  EXPECT_EQ(job.show("world"), "world@2: 1 2 7 8 5");
  EXPECT_EQ(departure(3), Cause::kCrashed);
  EXPECT_EQ(departure(4), Cause::kNeighbour);
  EXPECT_EQ(departure(stranger), std::nullopt);
}

TEST_F(BlocksOfRanks, ARankThatLeavesTakesNoOtherWithIt) {
  start_nodes(3);
  EXPECT_THAT(job.ask(Leave{}, 3, 1), IsOk());
  EXPECT_EQ(departure(4), std::nullopt);
}

TEST_F(BlocksOfRanks, ALateNodesRanksAreUsedOnlyOnceAllHaveAttached) {
  start_nodes(3);
  job.kill({1, 5});
  const Ids numbers = reserve(3);
  job.attach({.label = {0, numbers[0]}}, 3);
  job.pass(10s);
  EXPECT_EQ(job.show("world"), "world@2: 0 0 3 4 0");
  job.attach({.label = {0, numbers[1]}}, 3);
  EXPECT_EQ(job.show("world"), "world@3: 7 8 3 4 0");
}

TEST_F(BlocksOfRanks, RanksThatDiedBeforeTheyAttachedAreNotWaitedFor) {
  reserve(0);
  start_nodes(3);
  EXPECT_EQ(job.show("world"), "world@1: 6 7 3 4 5");
}

TEST_F(BlocksOfRanks, CrashesBarNoRankSinceLaunchersCountThem) {
  start_nodes(2);
  for (int crash = 0; crash < 8; ++crash) job.kill({start(2)[0]});
  start(2);
  EXPECT_EQ(job.view().find("world")->members.vacancies(), 0);
}

}  // namespace
}  // namespace pset::test
