#include "daemon/descriptor_budget.hpp"

#include <gtest/gtest.h>

namespace pset {
namespace {

constexpr DescriptorBudget kBudget{.members = 3, .connections = 6};

TEST(ConnectionQuota, AFullNodeStillServesCommands) {
  ConnectionQuota places;
  for (uint32_t live = 0; live <= 3; ++live) {
    const ConnectionId id(live + 1);
    EXPECT_TRUE(places.greet(id, false, 0, kBudget));
    EXPECT_EQ(places.attach(id, 0, kBudget), live < 3);
  }
  EXPECT_TRUE(places.greet(ConnectionId(5), false, 0, kBudget));
  EXPECT_FALSE(places.greet(ConnectionId(6), false, 0, kBudget));
}

TEST(ConnectionQuota, NewcomersTakeNoneFromThoseWhoHaveYetToComeBack) {
  ConnectionQuota places;
  EXPECT_TRUE(places.greet(ConnectionId(1), false, 2, kBudget));
  EXPECT_TRUE(places.attach(ConnectionId(1), 2, kBudget));
  EXPECT_TRUE(places.greet(ConnectionId(2), false, 2, kBudget));
  EXPECT_FALSE(places.attach(ConnectionId(2), 2, kBudget));
  EXPECT_TRUE(places.greet(ConnectionId(3), true, 2, kBudget));
}

}  // namespace
}  // namespace pset
