#include <gtest/gtest.h>

#include "keep/placement.hpp"

namespace pset::keep {
namespace {

constexpr uint32_t kNodes = 8;
constexpr uint64_t kWorld = 100;

// Each node has one rank. That is in the world's set, and in one that has the rank's number.
class KeptRoles : public testing::Test {
 protected:
  KeptRoles() {
    for (uint32_t rank = 0; rank < kNodes; ++rank)
      nodes_.push_back(
          {.ranks = {{rank, 1, 1}}, .roles = {{kWorld, 1U << rank}, {rank, 1U << rank}}});
    for (uint32_t rank = 0; rank < kNodes; ++rank)
      nodes_[rank].held_roles = place(nodes_, {rank}, kNodes).roles;
    for (uint32_t rank = 0; rank < kNodes; ++rank) {
      nodes_[rank].last = MemoryCheckpoint{.ranks = kNodes};
      nodes_[rank].held = {{rank % (kNodes / 2), 2, kNodes / 2}};
    }
  }

  void replace(uint32_t node) {
    nodes_[node] = {.ranks = nodes_[node].ranks, .roles = nodes_[node].roles};
  }
  [[nodiscard]] std::string loss() const { return place(nodes_, {0}, kNodes).loss; }

  std::vector<Inventory> nodes_;
};

TEST_F(KeptRoles, OutliveASpareAndANewSet) {
  replace(3);
  nodes_[1].roles[kNodes] = 2;
  EXPECT_TRUE(place(nodes_, {0}, kNodes).last);
  EXPECT_EQ(loss(), "");
}

TEST_F(KeptRoles, OfALostNodeAreKnownToItsBuddy) {
  replace(3);
  nodes_[3].roles.erase(3);
  EXPECT_EQ(loss(), "ranks of the world have changed their sets");
}

TEST_F(KeptRoles, AreOnlyThoseOfANodesOwnRanksAndItsGuests) {
  EXPECT_EQ(place(nodes_, {1}, kNodes).roles, (Roles{{1, 2}, {5, 32}, {kWorld, 255}}));
}

}  // namespace
}  // namespace pset::keep
