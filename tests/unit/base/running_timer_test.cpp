#include "base/running_timer.hpp"

#include <gtest/gtest.h>

namespace pset {
namespace {

using namespace std::chrono_literals;

constexpr Time kStart = Time() + 1h;

TEST(RunningTimer, BeginsAtItsFirstLap) {
  RunningTimer timer(1s);
  EXPECT_EQ(timer.lap(kStart), 0s);
  EXPECT_EQ(timer.lap(kStart + 300ms), 300ms);
  EXPECT_EQ(timer.lap(kStart + 1300ms), 1s);
}

TEST(RunningTimer, CountsASuspensionAsOneLap) {
  RunningTimer timer(1s);
  EXPECT_EQ(timer.lap(kStart), 0s);
  EXPECT_EQ(timer.lap(kStart + 24h), 1s);
  EXPECT_EQ(timer.lap(kStart + 24h + 1ms), 1ms);
}

TEST(RunningTimer, CountsNoTimeTwice) {
  RunningTimer timer(1s);
  EXPECT_EQ(timer.lap(kStart), 0s);
  EXPECT_EQ(timer.lap(kStart - 100ms), 0s);
  EXPECT_EQ(timer.lap(kStart + 100ms), 100ms);
}

}  // namespace
}  // namespace pset
