#include "keep/roles.hpp"

#include <gtest/gtest.h>

namespace pset::keep {
namespace {

enum Name : uint8_t { kWorld, kIce, kLand };

const Role kOfIce{.places = {{kWorld, 5}, {kIce, 1}}, .sets = {kWorld, kIce}};

TEST(KeptRoles, OutliveTheMakingAndTheDeletingOfASet) {
  const Role plain{.places = {{kWorld, 5}}, .sets = {kWorld}};
  EXPECT_TRUE(fits(plain, kOfIce));
  EXPECT_TRUE(fits(kOfIce, plain));
  EXPECT_TRUE(fits(kOfIce, {.places = {{kWorld, 5}}, .sets = {kWorld, kLand}}));
}

TEST(KeptRoles, ChangeWhenARankEntersOrLeavesASet) {
  const Role outside{.places = {{kWorld, 5}}, .sets = {kWorld, kIce}};
  EXPECT_FALSE(fits(outside, kOfIce));
  EXPECT_FALSE(fits(kOfIce, outside));
}

TEST(KeptRoles, ChangeWithThePlaceInASetAndWithTheProgram) {
  EXPECT_FALSE(fits(kOfIce, {0, {{kWorld, 5}, {kIce, 0}}, kOfIce.sets}));
  EXPECT_FALSE(fits(kOfIce, {1, kOfIce.places, kOfIce.sets}));
}

TEST(KeptRoles, ChangeWhenANewSetTakesTheRankOfOneThatHasGone) {
  EXPECT_FALSE(fits(kOfIce, {.places = {{kWorld, 5}, {kLand, 1}}, .sets = {kWorld, kLand}}));
}

}  // namespace
}  // namespace pset::keep
