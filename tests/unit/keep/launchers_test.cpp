#include "keep/launchers.hpp"

#include <gmock/gmock.h>

namespace pset::keep {
namespace {

// The racks have so many launchers each, whose addresses count from 1.
Launchers in_racks(const std::vector<uint32_t>& sizes) {
  Launchers launchers;
  for (size_t rack = 0; rack < sizes.size(); ++rack) {
    for (uint32_t node = 0; node < sizes[rack]; ++node)
      launchers.ring.push_back({Address(launchers.ring.size() + 1), std::to_string(rack)});
  }
  return launchers;
}

// The most nodes that choose one launcher first. Each must choose another rack.
uint32_t most_guests(const Launchers& launchers) {
  std::map<Address, uint32_t> guests;
  uint32_t most = 0;
  for (const Launchers::Launcher& self : launchers.ring) {
    const Address holder = launchers.holders_for(self, false, {}).at(0);
    EXPECT_NE(launchers.ring[holder.value - 1].rack, self.rack);
    most = std::max(most, ++guests[holder]);
  }
  return most;
}

TEST(Launchers, EachTakesOneNodesCopiesWhicheverRacksAreLeft) {
  EXPECT_EQ(most_guests(in_racks({16, 16, 0, 16})), 1);
  EXPECT_EQ(most_guests(in_racks({16, 3, 16, 9, 1})), 1);
}

TEST(Launchers, ShareOutTheCopiesOfARackThatHasMostOfThem) {
  EXPECT_LE(most_guests(in_racks({48, 16})), 4);
}

TEST(Launchers, ThePresentHolderStaysUnlessAnotherRackCanBeHad) {
  const Launchers launchers = in_racks({3, 3});
  const Launchers::Launcher& self = launchers.ring[0];
  EXPECT_EQ(launchers.holders_for(self, false, {Address(6)}).at(0), Address(6));
  EXPECT_EQ(launchers.holders_for(self, false, {Address(2)}).at(0), Address(4));
  EXPECT_EQ(launchers.holders_for(self, false, {}).size(), 5);
}

TEST(Launchers, AWorldWithBuddiesGetsOnlyOtherRacksAndOnlyIfTheyAreLargeEnough) {
  const Launchers::Launcher self{Address(1), "0"};
  EXPECT_THAT(in_racks({4, 2}).holders_for(self, true, {}),
              testing::UnorderedElementsAre(Address(5), Address(6)));
  EXPECT_THAT(in_racks({60, 2}).holders_for(self, true, {}), testing::IsEmpty());
}

TEST(Launchers, ADrainedOneTakesNoCopy) {
  Launchers launchers = in_racks({2});
  launchers.ring[1].is_drained = true;
  EXPECT_THAT(launchers.holders_for(launchers.ring[0], false, {Address(2)}), testing::IsEmpty());
}

}  // namespace
}  // namespace pset::keep
