#include "agreement/snapshot_fetch.hpp"

#include <gtest/gtest.h>

#include "fixtures.hpp"

namespace pset::test {
namespace {

constexpr Duration kInterval = std::chrono::milliseconds(200);

SnapshotPart part(uint32_t number, uint64_t digest = 1) { return {Index(9), digest, number, 3}; }

// Returns how often it asked.
int let_stall(SnapshotFetch& fetch) {
  int asks = 0;
  while (fetch.is_under_way() && fetch.take_ask(fetch.deadline(), kInterval)) ++asks;
  return asks;
}

TEST(SnapshotFetchTest, KeepsItsPartsWhenThePeerIsSlow) {
  SnapshotFetch fetch;
  for (const uint32_t number : {0, 1}) {
    EXPECT_FALSE(fetch.receive(kStart, address_of(1), part(number)));
    let_stall(fetch);
  }
  EXPECT_TRUE(fetch.receive(kStart, address_of(1), part(2)));
}

TEST(SnapshotFetchTest, GoesOnWithAnotherPeerThatHasTheSameSnapshot) {
  SnapshotFetch fetch;
  for (const uint32_t number : {0, 1})
    std::ignore = fetch.receive(kStart, address_of(1), part(number));
  let_stall(fetch);
  std::ignore = fetch.receive(kStart, address_of(2), part(0));
  const auto [peer, wanted] =
      fetch.take_ask(kStart, kInterval).value_or(std::pair<Address, PartWanted>());
  EXPECT_EQ(peer, address_of(2));
  EXPECT_EQ(wanted.number, 2);
}

TEST(SnapshotFetchTest, IsMorePatientAfterItHasHadToStartAgain) {
  SnapshotFetch fetch;
  std::ignore = fetch.receive(kStart, address_of(1), part(0));
  const int first = let_stall(fetch);
  std::ignore = fetch.receive(kStart, address_of(2), part(0, 2));
  EXPECT_GT(let_stall(fetch), first);
}

}  // namespace
}  // namespace pset::test
