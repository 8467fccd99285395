// The random runs: a quick fixed batch, and that a seed replays.
#include <gtest/gtest.h>

#include <sstream>

#include "sim/batch.hpp"
#include "sim/growth.hpp"

namespace pset::sim {
namespace {

TEST(Seeds, AFixedBatchPassesAndIsHardEnough) {
  const Totals totals = run_batch({.first = 1, .last = 1000, .jobs = 2},
                                  [](uint64_t seed, const RunReport& report, const Totals&) {
                                    EXPECT_EQ(report.failure, std::nullopt) << "seed " << seed;
                                  });
  EXPECT_EQ(totals.seeds, 1000);
  EXPECT_GE(totals.faults, 5 * totals.seeds);
  EXPECT_GE(totals.commits, 20 * totals.seeds);
  EXPECT_GT(totals.large, 0);
}

TEST(Seeds, ReplayExactlyWithOrWithoutATrace) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    std::ostringstream first;
    std::ostringstream second;
    const RunReport traced = run_seed(seed, {.nodes = 5, .trace = &first});
    std::ignore = run_seed(seed, {.nodes = 5, .trace = &second});
    const RunReport quiet = run_seed(seed, {.nodes = 5});
    EXPECT_TRUE(first.str() == second.str()) << "seed " << seed;
    EXPECT_EQ(std::pair(quiet.faults, quiet.commits), std::pair(traced.faults, traced.commits));
  }
}

TEST(Growth, TheBusiestDaemonsLoadFollowsTheTreesDepthAndNotItsSize) {
  const Growth small = measure_growth(64, 4);
  const Growth large = measure_growth(512, 4);
  EXPECT_LT(large.repair.messages, 3 * small.repair.messages);
  EXPECT_LT(large.storm.messages, 3 * small.storm.messages);
}

}  // namespace
}  // namespace pset::sim
