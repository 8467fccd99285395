#include "agreement/patience.hpp"

#include <gtest/gtest.h>

namespace pset {
namespace {

using namespace std::chrono_literals;

class PatienceTest : public testing::Test {
 protected:
  // A beat finds its quorum after `delay`, and the next one tells the follower.
  void beat(Duration delay) {
    now_ += 100ms;
    coordinator_.tick(now_);
    coordinator_.note_reply(delay);
    follower_.tick(now_);
    follower_.adopt(decode<Delays>(encode(coordinator_.seen())).value());
  }

  Settings settings_;
  Patience coordinator_{settings_};
  Patience follower_{settings_};
  Time now_{1h};
};

TEST_F(PatienceTest, FollowersAllowForACoordinatorsStallsUntilItsNextPromptBeat) {
  beat(2ms);
  coordinator_.note_stall(24h * 30);
  beat(30ms);
  EXPECT_EQ(follower_.of_others(), 500ms);
  EXPECT_EQ(follower_.for_election(), 1s);
  beat(2ms);
  EXPECT_EQ(follower_.of_others(), 100ms);
  EXPECT_EQ(follower_.for_election(), 400ms);
}

TEST_F(PatienceTest, SlowBeatsAmongPromptOnesDelayNoOtherPathForTwoSeconds) {
  beat(2ms);
  for (int slow = 1; slow < 20; ++slow) beat(220ms);
  EXPECT_EQ(follower_.for_path(), 100ms);
  beat(220ms);
  EXPECT_EQ(follower_.for_path(), 440ms);
}

TEST_F(PatienceTest, OneMiddlingBeatDoesNotEndAnOverload) {
  beat(400ms);
  beat(45ms);
  EXPECT_EQ(follower_.of_others(), 360ms);
}

}  // namespace
}  // namespace pset
