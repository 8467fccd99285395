#include "node/version_skip.hpp"

#include <gtest/gtest.h>

#include <set>

namespace pset::test {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBegan = 1'799'483'400s;

uint64_t skip_at(Duration age, uint32_t seat, Duration election_timeout = 400ms) {
  const Genesis genesis{.settings = {.election_timeout = election_timeout}, .began = kBegan};
  return skip_versions(genesis, NodeId(seat), kBegan + age).beyond.value;
}

TEST(VersionSkip, OneThatFollowsInTheSameSecondIsHigher) {
  for (const Duration timeout : {80ms, 85ms, 400ms}) {
    for (Duration age = 1h; age < 1h + 2s; age += 7ms) {
      ASSERT_GT(skip_at(age + timeout, 2, timeout), skip_at(age, 2, timeout));
      ASSERT_GT(skip_at(age + timeout, 0, timeout), skip_at(age, 999, timeout));
    }
  }
}

TEST(VersionSkip, SeatsShareNoRowWhateverTheirClocksShow) {
  std::set<uint64_t> rows;
  for (Duration age = -2s; age < 2s; age += 400ms) {
    for (uint32_t seat = 0; seat < 40; ++seat) ASSERT_TRUE(rows.insert(skip_at(age, seat)).second);
  }
}

TEST(VersionSkip, AnyClockGivesAMultipleOfAMillionThatADoubleHolds) {
  for (Duration age = -kBegan; age < kBegan; age += 1001h + 13ms) {
    const uint64_t beyond = skip_at(age, 7);
    ASSERT_EQ(beyond % 1'000'000, 0);
    ASSERT_GT(beyond, uint64_t{1} << 46);
    ASSERT_LT(beyond, uint64_t{1} << 53);
  }
}

TEST(OpenFaults, DISABLED_AClockThatIsSetBackRepeatsNoSkip) {
  EXPECT_NE(skip_at(1h + 100ms, 2), skip_at(1h, 2));
}

}  // namespace
}  // namespace pset::test
