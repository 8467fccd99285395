#include "detector/silence.hpp"

#include <gtest/gtest.h>

#include "../agreement/fixtures.hpp"

namespace pset::test {
namespace {

using namespace std::chrono_literals;

class SilenceTest : public testing::Test {
 protected:
  void pass(Duration span, const Tally& replies, bool has_quorum = true) {
    for (const Time end = now_ + span; now_ < end;) {
      silence_.heard(replies);
      if (has_quorum) silence_.backed(now_, now_);
      now_ += 100ms;
      silence_.beat(now_, all_, has_quorum);
    }
  }

  Bitmap all_ = seats({0, 1, 2});
  Bitmap most_ = seats({0, 1});
  Time now_ = kStart;
  Settings settings_;
  Patience patience_{settings_};
  Silence silence_{settings_, patience_, now_};
};

TEST_F(SilenceTest, ADaemonThatAnswersButIsNeverAdmittedIsBroken) {
  const Tally replies{.alive = all_, .standing = most_, .ailing = seats({2})};
  pass(4900ms, replies);
  EXPECT_TRUE(silence_.late().empty());
  pass(200ms, replies);
  EXPECT_EQ(silence_.broken(), seats({2}));
}

TEST_F(SilenceTest, SlowBeatsPutOffLatenessOnlyIfNoneWasPrompt) {
  const Tally replies{.alive = most_, .standing = most_};
  patience_.note_reply(400ms);
  pass(200ms, replies);
  EXPECT_TRUE(silence_.late().empty());
  patience_.note_reply(1ms);
  pass(100ms, replies);
  EXPECT_EQ(silence_.late(), seats({2}));
}

TEST_F(SilenceTest, ADaemonWithoutAVoteIsGoneButNotBroken) {
  pass(10s, {.alive = all_, .standing = most_});
  EXPECT_EQ(silence_.gone(), seats({2}));
  EXPECT_TRUE(silence_.broken().empty());
}

TEST_F(SilenceTest, DoesNotCountWithoutAQuorumOrAcrossItsOwnStall) {
  const Tally replies{.alive = most_, .standing = most_};
  pass(10s, replies, false);
  EXPECT_TRUE(silence_.late().empty());
  EXPECT_EQ(silence_.unanswered_since(NodeId(2)), now_);
  pass(2s, replies);
  now_ += 30s;
  pass(2s, replies);
  EXPECT_EQ(silence_.late(), seats({2}));
  EXPECT_TRUE(silence_.broken().empty());
}

TEST_F(SilenceTest, WaitsThreeTimesAsLongWhileOthersComeBackFromLongSilences) {
  for (int spell = 0; spell < 7; ++spell) {
    pass(1900ms, {.alive = seats({0}), .standing = seats({0})});
    pass(100ms, {.alive = most_, .standing = most_});
    EXPECT_TRUE(silence_.broken().empty());
    EXPECT_EQ(silence_.gone().empty(), spell < 4);
  }
  pass(1100ms, {.alive = most_, .standing = most_});
  EXPECT_EQ(silence_.broken(), seats({2}));
}

TEST_F(SilenceTest, ATermWhoseFirstBeatFindsItsQuorumLateVouchesForNoTimeBefore) {
  silence_.backed(kStart + 325ms, kStart);
  EXPECT_EQ(silence_.with_quorum(kStart + 30ms), kStart + 300ms);
  EXPECT_EQ(silence_.with_quorum(kStart - 200ms), kStart - 200ms);
}

TEST_F(SilenceTest, CountsThatMayHaveMissedARestLeaveRoomForAnotherLongStall) {
  silence_.inherit({{NodeId(2), 4700ms}}, seats({2}), 700ms);
  pass(4700ms, {.alive = most_, .standing = most_});
  EXPECT_TRUE(silence_.broken().empty());
}

TEST_F(SilenceTest, TwoStallsDoNotAddUpAcrossAnOutageOfTheCoordinators) {
  pass(3s, {.alive = most_, .standing = most_});
  pass(settings_.ride_through(), {.alive = seats({0})}, false);
  pass(4800ms, {.alive = most_, .standing = most_});
  EXPECT_TRUE(silence_.broken().empty());
  pass(300ms, {.alive = most_, .standing = most_});
  EXPECT_EQ(silence_.broken(), seats({2}));
}

TEST_F(SilenceTest, SlowBeatsPutOffTheBeginningOfASilenceOnlyOnce) {
  pass(100ms, {.alive = all_, .standing = all_});
  const Time first = now_;
  for (int beat = 0; beat < 5; ++beat) {
    silence_.backed(now_ + 60ms, now_);
    now_ += 100ms;
    silence_.beat(now_, all_, true);
  }
  EXPECT_EQ(silence_.unanswered_since(NodeId(2)), first + 35ms);
}

TEST_F(SilenceTest, DropsAVerdictTheMomentTheDaemonIsHeard) {
  pass(6s, {.alive = most_, .standing = most_});
  ASSERT_EQ(silence_.broken(), seats({2}));
  silence_.heard({.alive = all_, .ailing = seats({2})});
  EXPECT_TRUE(silence_.broken().empty());
  EXPECT_EQ(silence_.unanswered_since(NodeId(2)), kNever);
}

}  // namespace
}  // namespace pset::test
