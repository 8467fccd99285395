#include "node/clock_lead.hpp"

#include <gtest/gtest.h>

namespace pset {
namespace {

using namespace std::chrono_literals;

// Beats of these ages come, in a job whose round trip is 1 ms.
Duration lead_after(const std::vector<Duration>& ages) {
  ClockLead lead;
  for (const Duration age : ages)
    lead.note(NodeId(0), {.wall_time = 1h, .round_trip = 1ms}, 1h + age);
  return lead.get();
}

TEST(ClockLead, IsTheLeastAgeOfRecentBeats) {
  EXPECT_EQ(lead_after({9s, 5s, 6s, 5s, 7s, 5s, 5s, 8s}), 5s);
  EXPECT_EQ(lead_after({-5s}), -5s);
}

TEST(ClockLead, IsNotTakenFromBeatsThatWereOnlyLate) {
  EXPECT_EQ(lead_after({400ms, 300ms}), 0s);
  EXPECT_EQ(lead_after({400ms, 300ms, 200ms, 100ms, 2ms, 9ms, 9ms, 9ms}), 0s);
}

TEST(OpenFaults, DISABLED_AClocksLeadIsToldFromLateBeats) {
  EXPECT_GT(lead_after({5s}), 0s);
  EXPECT_GT(lead_after(std::vector<Duration>(8, 2ms)), 0s);
}

}  // namespace
}  // namespace pset
