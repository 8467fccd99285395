#include <gtest/gtest.h>

#include "../agreement/fixtures.hpp"
#include "detector/burst.hpp"
#include "detector/silence.hpp"

namespace pset::test {
namespace {

using namespace std::chrono_literals;

class SilenceTest : public testing::Test {
 protected:
  void pass(Duration span, const Bitmap& alive, const Bitmap& standing, bool has_quorum = true) {
    for (const Time end = now_ + span; now_ < end;) {
      silence_.heard({.alive = alive, .standing = standing});
      now_ += 50ms;
      silence_.tick(now_, all_, has_quorum, 1ms, slowness_);
    }
  }

  Bitmap all_ = seats({0, 1, 2});
  Bitmap most_ = seats({0, 1});
  Time now_ = kStart;
  int slowness_ = 1;
  Silence silence_{Settings(), now_, {}};
};

TEST_F(SilenceTest, IsLateFirstAndJudgedAtTheTimeout) {
  pass(950ms, most_, most_);
  EXPECT_EQ(silence_.late(), seats({2}));
  EXPECT_TRUE(silence_.judged().empty());
  pass(50ms, most_, most_);
  EXPECT_EQ(silence_.judged(), seats({2}));
  pass(50ms, all_, all_);
  EXPECT_TRUE(silence_.late().empty());
}

TEST_F(SilenceTest, CountsSlowlyInALaunchAndKeepsItsCountAfterIt) {
  slowness_ = 2;
  pass(350ms, most_, most_);
  EXPECT_TRUE(silence_.late().empty());
  pass(1450ms, most_, most_);
  slowness_ = 1;
  pass(50ms, most_, most_);
  EXPECT_TRUE(silence_.judged().empty());
  pass(50ms, most_, most_);
  EXPECT_EQ(silence_.judged(), seats({2}));
}

TEST_F(SilenceTest, DropsAVerdictTheMomentTheDaemonIsHeard) {
  pass(2s, most_, most_);
  silence_.heard({.alive = all_});
  EXPECT_TRUE(silence_.judged().empty());
}

TEST_F(SilenceTest, DropsAVerdictThatCameJustBeforeTheTimeoutStretched) {
  pass(50ms, all_, all_);
  pass(950ms, seats({0}), seats({0}));
  pass(50ms, seats({0, 2}), seats({0}));
  ASSERT_EQ(silence_.judged(), seats({1}));
  silence_.heard({.alive = seats({1})});
  EXPECT_TRUE(silence_.judged().empty());
}

TEST_F(SilenceTest, JudgesTheDeadThoughItStutters) {
  for (int stutter = 0; stutter < 4; ++stutter) {
    now_ += 300ms;
    pass(300ms, most_, most_);
  }
  EXPECT_EQ(silence_.judged(), seats({2}));
}

TEST_F(SilenceTest, DoesNotCountWithoutAQuorumOrAcrossItsOwnStall) {
  pass(10s, most_, most_, false);
  pass(700ms, most_, most_);
  now_ += 30s;
  pass(700ms, most_, most_);
  EXPECT_TRUE(silence_.judged().empty());
}

TEST_F(SilenceTest, StretchesAfterADaemonComesBackFromALongSilence) {
  pass(50ms, all_, all_);
  pass(800ms, most_, most_);
  pass(50ms, all_, all_);
  pass(1500ms, most_, most_);
  EXPECT_TRUE(silence_.judged().empty());
  pass(100ms, most_, most_);
  EXPECT_EQ(silence_.judged(), seats({2}));
}

TEST_F(SilenceTest, JudgesADaemonThatAnswersButIsNeverAdmitted) {
  pass(4950ms, all_, most_);
  EXPECT_TRUE(silence_.judged().empty());
  pass(50ms, all_, most_);
  EXPECT_EQ(silence_.judged(), seats({2}));
}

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

TEST(Burst, HoldsEvenALoneDeathInAFloodButNotPastTheLimit) {
  Burst burst((Settings()));
  burst.add(kStart, {ProcessId(1)});
  EXPECT_FALSE(burst.due(kStart, {.flood = true}));
  EXPECT_FALSE(burst.due(kStart + 2999ms, {.flood = true}));
  EXPECT_TRUE(burst.due(kStart + 2999ms, {}));
  EXPECT_TRUE(burst.due(kStart + 2999ms, {.judged = true, .flood = true}));
  EXPECT_TRUE(burst.due(kStart + 3s, {.flood = true}));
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
