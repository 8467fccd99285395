#include "sim/giant.hpp"

#include <gtest/gtest.h>

namespace pset::sim {
namespace {

GiantReport play(uint32_t nodes, uint32_t replacements) {
  return run_giant({nodes, 4, replacements}, [](const std::string& /*line*/) {});
}

TEST(Giant, IsWhollyReplacedWithoutAnOperator) {
  const GiantReport report = play(64, 3);
  EXPECT_EQ(report.seats, 4 * 64 + 8U);
  EXPECT_EQ(report.highest_process.value, 4 * report.seats);
}

TEST(Giant, CostsALeafAndAVoterNoMoreThanASmallJob) {
  const GiantReport small = play(64, 0);
  const GiantReport large = play(1500, 0);
  EXPECT_LT(large.idle_leaf_bytes_per_s, 1.1 * small.idle_leaf_bytes_per_s);
  EXPECT_LT(large.largest_vote_bytes, 1.1 * small.largest_vote_bytes);
}

}  // namespace
}  // namespace pset::sim
