#include <gtest/gtest.h>

#include "../agreement/fixtures.hpp"
#include "detector/burst.hpp"

namespace pset::test {
namespace {

using namespace std::chrono_literals;

TEST(Burst, PublishesALoneDeathAtOnceAndHoldsTheNextUntilQuiet) {
  Burst burst((Settings()));
  burst.add(kStart, {ProcessId(1)});
  ASSERT_TRUE(burst.due(kStart, {}));
  EXPECT_EQ(burst.take().size(), 1U);
  burst.add(kStart + 10ms, {ProcessId(1)});
  burst.add(kStart + 100ms, {ProcessId(2)});
  burst.add(kStart + 200ms, {ProcessId(3)});
  EXPECT_FALSE(burst.due(kStart + 499ms, {}));
  ASSERT_TRUE(burst.due(kStart + 500ms, {}));
  EXPECT_EQ(burst.take().size(), 2U);
}

TEST(Burst, TakesADeathAgainAfterARoundThatSparedIt) {
  Burst burst((Settings()));
  burst.add(kStart, {ProcessId(1), Cause::kFrozen});
  ASSERT_EQ(burst.take().size(), 1U);
  burst.end_round();
  burst.add(kStart + 1s, {ProcessId(1), Cause::kCrashed});
  EXPECT_TRUE(burst.due(kStart + 1s, {}));
}

TEST(Burst, HoldsAVerdictWhileOtherNodesAreLateButNotPastTheLimit) {
  Burst burst((Settings()));
  EXPECT_FALSE(burst.due(kStart, {.judged = true, .suspects = true}));
  EXPECT_FALSE(burst.due(kStart + 2999ms, {.judged = true, .suspects = true}));
  EXPECT_TRUE(burst.due(kStart + 3s, {.judged = true, .suspects = true}));
  EXPECT_TRUE(Burst(Settings()).due(kStart, {.judged = true}));
}

}  // namespace
}  // namespace pset::test
