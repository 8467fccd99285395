#include "host/starvation.hpp"

#include <gtest/gtest.h>

namespace pset::drill {
namespace {

using namespace std::chrono_literals;

class StarvationTest : public testing::Test {
 protected:
  Nanos run_delay = 7s;
  Starvation starvation{0s, [this] { return run_delay; }};
};

TEST_F(StarvationTest, ALongSleepThatEndsOnTimeCountsForNothing) {
  starvation.note_wake(1500ms, 0s);
  starvation.note_wake(3s, 0s);
  EXPECT_EQ(starvation.since(1500ms, 3s), 0s);
}

TEST_F(StarvationTest, ALateAlarmCountsThoughTheKernelSawNoWait) {
  starvation.note_wake(2300ms, 800ms);
  EXPECT_EQ(starvation.since(1500ms, 2400ms), 800ms);
}

TEST_F(StarvationTest, ALateAlarmOnBusyCoresCountsOnceAndALaterWaitAddsToIt) {
  run_delay += 400ms;
  starvation.note_wake(1900ms, 400ms);
  run_delay += 300ms;
  EXPECT_EQ(starvation.since(1500ms, 3s), 700ms);
}

TEST_F(StarvationTest, WaitsBeforeTheGivenTimeDoNotCount) {
  run_delay += 900ms;
  starvation.note_wake(1s, 0s);
  run_delay += 600ms;
  starvation.note_wake(1700ms, 200ms);
  EXPECT_EQ(starvation.since(1500ms, 3s), 200ms);
}

}  // namespace
}  // namespace pset::drill
