#include "node/clock_lead.hpp"

#include <gtest/gtest.h>

namespace pset {
namespace {

using namespace std::chrono_literals;

constexpr NodeId kSelf(1);
constexpr Duration kWayBack = 100us;

// The estimate of a true `lead`, after beats that took so long. Each has the last one's grant.
Duration estimate(Duration lead, const std::vector<Duration>& ways, NodeId granted = kSelf) {
  ClockLead found;
  Bulletin bulletin{.wall_time = 1h};
  uint64_t number = 0;
  for (const Duration way : ways) {
    found.note({Incarnation(7), ++number}, bulletin, 1h + way + lead, kSelf);
    bulletin.grants = {{number, granted == kSelf ? way + kWayBack : kWayBack}};
    bulletin.grants[0].seats.set(granted);
  }
  return found.get();
}

TEST(ClockLead, IsKnownWithTheFirstLease) {
  EXPECT_EQ(estimate(5s, {4s, 1s}), 5s - kWayBack);
  EXPECT_EQ(estimate(-5s, {0s}), -5s);
}

TEST(ClockLead, IsFoundThoughItIsLessThanARoundTrip) {
  EXPECT_EQ(estimate(500us, {1ms, 1ms}), 500us - kWayBack);
}

TEST(ClockLead, ALagIsOffByTheFastestBeatAtMost) {
  EXPECT_EQ(estimate(-5s, {400ms, 1ms, 300ms, 200ms}), -5s + 1ms);
}

TEST(ClockLead, IsNotTakenFromBeatsThatWereOnlyLate) {
  for (const NodeId granted : {kSelf, NodeId(2)}) {
    EXPECT_EQ(estimate(0s, {400ms, 300ms}, granted), 0s);
    EXPECT_EQ(estimate(0s, {400ms, 300ms, 200ms, 100ms, 2ms, 9ms, 9ms, 9ms}, granted), 0s);
  }
}

}  // namespace
}  // namespace pset
