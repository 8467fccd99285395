#include <gmock/gmock.h>

#include "support/results.hpp"
#include "unit/keep/simulation.hpp"

namespace pset::keep {
namespace {

using namespace std::chrono_literals;

// $PSET_KEEP_SEEDS asks for more.
uint64_t seed_count() {
  const char* asked = std::getenv("PSET_KEEP_SEEDS");
  return asked ? std::stoull(asked) : 400;
}

TEST(KeepSimulation, EveryWorldGetsTheLastCheckpointWholeOrNotAtAll) {
  Simulation::Tally all;
  for (uint64_t seed = 0; seed < seed_count(); ++seed) {
    Draws draws(~seed);
    const auto up_to = [&](uint64_t most) { return static_cast<uint32_t>(draws.between(1, most)); };
    try {
      Simulation job(seed, {up_to(seed % 10 == 0 ? 40 : 7), up_to(6), up_to(4) - 1});
      job.flakiness = 0.1 * static_cast<double>(seed % 3);
      for (int fault = 0; fault < 30; ++fault) {
        job.run_for(up_to(100) * std::array{2ms, 20ms, 20ms, 150ms}[draws.below(4)]);
        job.strike();
      }
      job.flakiness = 0;
      job.run_for(3 * Machine::kPatience);
      const uint64_t commits = job.tally().commits;
      // These ranks wait for nothing else, so those that have skipped may be far ahead.
      ASSERT_TRUE(job.run_until_caught_up()) << "seed " << seed << " holds up its slowest rank";
      job.run_for(2s);
      ASSERT_GT(job.tally().commits, commits) << "seed " << seed << " does not heal";
      all.drops += job.tally().drops;
      all.losses += job.tally().losses;
      all.restores += job.tally().restores;
      all.skips += job.tally().skips;
    } catch (const std::logic_error& broken) {
      FAIL() << "seed " << seed << ": " << broken.what();
    }
  }
  EXPECT_GT(std::min({all.drops, all.losses, all.restores, all.skips}), seed_count() / 10);
}

TEST(KeepSimulation, TheLossOfAnyRackIsSurvivedAtAnyMoment) {
  for (uint32_t seed = 0; seed < 200; ++seed) {
    Simulation job(seed, {.nodes = 9, .slots = 2, .rack_size = 3});
    job.run_for(1s + seed * 3ms);
    const uint32_t first = seed % 3 * 3;
    job.replace({first, first + 1, first + 2});
    job.run_for(1s);
    EXPECT_EQ(job.tally().restores, 1);
    EXPECT_EQ(job.tally().fetches, 6);
  }
}

TEST(KeepSimulation, AWorldThatMovesWholeFetchesFromTheNodesThatItHasLeft) {
  Simulation job(1, {});
  job.run_for(1s);
  job.drain({0, 1, 2, 3});
  job.run_for(1s);
  EXPECT_EQ(job.tally().restores, 1);
}

TEST(KeepSimulation, ANodeThatCannotFetchGivesWay) {
  Simulation job(1, {});
  job.run_for(1s);
  job.full = {4};
  job.replace({0});
  job.run_for(10s);
  EXPECT_EQ(job.tally().swaps, 1);
  EXPECT_EQ(job.tally().restores, 1);
}

TEST(KeepSimulation, ALossIsLoggedOnlyOnceTheSilentHoldersHaveHadTheirTime) {
  Simulation job(1, {});
  job.run_for(1s);
  job.replace({0, 2});
  job.run_for(8s);
  EXPECT_EQ(job.tally().losses, 0);
  job.run_for(3s);
  EXPECT_EQ(job.tally().losses, 1);
}

TEST(KeepSimulation, ANodeHoldsFourCheckpointsAtMostThoughBuddiesChange) {
  Simulation job(1, {.nodes = 7, .slots = 3, .rack_size = 2});
  for (uint32_t fault = 0; fault < 50; ++fault) {
    job.run_for(2s);
    job.replace({fault * 3 % 7});
  }
  EXPECT_EQ(job.tally().losses, 0);
  EXPECT_EQ(job.tally().most_parts, 4 * 3);
}

TEST(KeepSimulation, ANodesCostsDoNotGrowWith40000Ranks) {
  Simulation job(1, {.nodes = 500, .slots = 80, .rack_size = 64});
  job.run_for(1s);
  job.replace({123});
  job.run_for(1500ms);
  const Simulation::Tally& tally = job.tally();
  EXPECT_GE(tally.commits, 2);
  EXPECT_EQ(tally.restores, 1);
  EXPECT_EQ(tally.fetches, 80);
  EXPECT_LE(tally.copies_again, 4 * 80);
  EXPECT_LE(tally.most_parts, 4 * 80);
  EXPECT_LE(tally.most_given_bytes, 64);
  EXPECT_LE(tally.most_messages, (kFanout + 2) * (tally.commits + 1));
}

// Two ranks on a world's only node.
class OneNode : public testing::Test {
 protected:
  OneNode() {
    machine_.recalled(std::nullopt);
    machine_.gathered({take<Give>().at(0).bytes});
    EXPECT_EQ(take<StartRanks>().size(), 1);
  }

  template <class Wanted>
  std::vector<Wanted> take() {
    std::vector<Wanted> found;
    for (const Effect& effect : machine_.flush()) {
      if (const auto* wanted = std::get_if<Wanted>(&effect)) found.push_back(*wanted);
    }
    return found;
  }

  void seal_and_copy(uint32_t rank, int64_t number) {
    must(machine_.seal(rank, number));
    machine_.transferred(take<Copy>().at(0).part, 1);
  }

  Machine machine_{{{"all", Version(1)}, 2, {0, 1}}, {}, [](const Part& /*part*/) { return true; }};
};

TEST_F(OneNode, NumbersMustRise) {
  seal_and_copy(0, 10);
  EXPECT_ERROR(machine_.seal(0, 10), "already sealed checkpoint 10");
  EXPECT_ERROR(machine_.seal(2, 10), "does not run on this node");
}

TEST_F(OneNode, RanksThatSealDifferentNumbersCommitNothing) {
  seal_and_copy(0, 10);
  seal_and_copy(1, 20);
  EXPECT_EQ(describe(take<Record>().at(0).checkpoint),
            "all@1 could not keep checkpoint 10 in memory: not every rank has sealed it");
  machine_.recorded();
  seal_and_copy(0, 20);
  EXPECT_EQ(describe(take<Record>().at(0).checkpoint), "all@1 committed checkpoint 20 in memory");
}

TEST_F(OneNode, ARankWaitsOnlyOnceForOneThatNeverSeals) {
  seal_and_copy(0, 10);
  must(machine_.seal(0, 20));
  EXPECT_THAT(machine_.flush(), testing::IsEmpty());
  machine_.tick(Machine::kPatience);
  EXPECT_THAT(take<Say>().at(0).text, testing::EndsWith("rank 1 has not sealed it"));
  must(machine_.seal(0, 30));
  EXPECT_EQ(take<Skip>().size(), 1);
}

TEST_F(OneNode, ASkipFailsTheCheckpointForARankThatSealsItLater) {
  seal_and_copy(0, 10);
  must(machine_.seal(0, 20));
  machine_.tick(Machine::kPatience);
  ASSERT_EQ(take<Skip>().size(), 1);
  seal_and_copy(1, 10);
  ASSERT_EQ(take<Record>().size(), 1);
  machine_.recorded();
  seal_and_copy(1, 20);
  EXPECT_EQ(take<Record>().at(0).checkpoint.fate, MemoryCheckpoint::Fate::kDropped);
  machine_.recorded();
  EXPECT_EQ(machine_.unsettled(1), std::nullopt);
}

TEST_F(OneNode, ARefusedSealFailsTheCheckpointUnlessItIsTriedAgainInTime) {
  machine_.refused(0, 10);
  seal_and_copy(0, 10);
  machine_.tick(Machine::kPatience);
  seal_and_copy(1, 10);
  EXPECT_EQ(take<Record>().at(0).checkpoint.fate, MemoryCheckpoint::Fate::kCommitted);
  machine_.recorded();

  machine_.refused(0, 20);
  seal_and_copy(1, 20);
  EXPECT_THAT(take<Record>(), testing::IsEmpty());
  machine_.tick(Machine::kPatience);
  EXPECT_EQ(take<Record>().at(0).checkpoint.fate, MemoryCheckpoint::Fate::kDropped);
}

TEST_F(OneNode, ALostCopyIsMadeAgainHoweverOftenThatFails) {
  seal_and_copy(0, 10);
  seal_and_copy(1, 10);
  ASSERT_EQ(take<Record>().size(), 1);
  machine_.recorded();
  const Part part{{Version(1), 10}, 1};
  machine_.lost_copy(part);
  for (uint32_t tries = 0; tries < 2 * Machine::kAttempts; ++tries) {
    ASSERT_EQ(take<Copy>().at(0).part, part);
    machine_.transferred(part, fail(PSET_SYSTEM_ERROR, "its memory is full"));
    machine_.tick(Machine::kLongestRetryPause);
  }
  machine_.transferred(take<Copy>().at(0).part, 1);
  EXPECT_THAT(take<Say>().at(0).text, testing::EndsWith("have a second copy again"));
  EXPECT_EQ(machine_.copied_ranks().size(), 2);
}

TEST_F(OneNode, ARankThatIsBehindSkipsWhatAnotherHasPassedOver) {
  seal_and_copy(0, 10);
  seal_and_copy(1, 40);
  ASSERT_EQ(take<Record>().size(), 1);
  machine_.recorded();
  for (const int64_t number : {20, 30}) {
    must(machine_.seal(0, number));
    EXPECT_EQ(take<Skip>().size(), 1);
  }
  seal_and_copy(0, 40);
  EXPECT_EQ(describe(take<Record>().at(0).checkpoint), "all@1 committed checkpoint 40 in memory");
}

TEST_F(OneNode, CopiesFromAnotherWorldOrOfASettledCheckpointAreRefused) {
  seal_and_copy(0, 10);
  seal_and_copy(1, 20);
  ASSERT_EQ(take<Record>().size(), 1);
  machine_.recorded();
  EXPECT_FALSE(machine_.wants(Version(1), {{Version(1), 10}, 0}));
  EXPECT_FALSE(machine_.wants(Version(2), {{Version(2), 20}, 0}));
  EXPECT_TRUE(machine_.wants(Version(1), {{Version(1), 20}, 0}));
}

TEST(MemoryCheckpoint, ALateRequestCannotTakeTheLogBack) {
  using Fate = MemoryCheckpoint::Fate;
  const MemoryCheckpoint old{.id = {Version(1), 120}};
  const MemoryCheckpoint lost{.id = old.id, .fate = Fate::kLost};
  const MemoryCheckpoint next{.id = {Version(2), 10}};
  EXPECT_TRUE(lost.follows(old) && next.follows(lost));
  EXPECT_FALSE(old.follows(old) || old.follows(lost) || lost.follows(next));
}

}  // namespace
}  // namespace pset::keep
