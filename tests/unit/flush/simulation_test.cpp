#include "simulation.hpp"

#include <gmock/gmock.h>

#include <cstdlib>

namespace pset::flush {
namespace {

// SEEDS in the environment asks for more.
TEST(FlushSimulation, NoLateWriteSpoilsTheFolder) {
  const char* asked = std::getenv("SEEDS");
  const uint64_t seeds = asked != nullptr ? std::strtoull(asked, nullptr, 10) : 40;
  Tally tally;
  for (uint64_t seed = 1; seed <= seeds; ++seed) {
    const std::string violation = play(seed, tally);
    ASSERT_TRUE(violation.empty()) << "seed " << seed << " " << violation;
  }
  for (const uint64_t count : {tally.flushes, tally.resumes, tally.rejections, tally.trials,
                               tally.rescues, tally.endings, tally.late_steps}) {
    EXPECT_GE(count, seeds / 4);
  }
}

}  // namespace
}  // namespace pset::flush
