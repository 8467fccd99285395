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

// A view of those sets, whose members are process ids.
View view_of(const std::map<std::string, std::vector<uint32_t>>& sets) {
  Change change;
  for (const auto& [name, ids] : sets) {
    change.sets.push_back({.set = {name, Version(1)},
                           .whole = true,
                           .splices = {{.inserted = to_runs(ids)}},
                           .epoch = Epoch(1)});
  }
  View view;
  EXPECT_TRUE(view.apply(Index(1), change));
  return view;
}

class KeptRolesAmongWorlds : public testing::Test {
 protected:
  KeptRolesAmongWorlds() { bounds.members.insert_run({3, 2}); }
  [[nodiscard]] Role role_with(const std::vector<uint32_t>& other_set) const {
    return role_in(view_of({{"own", {3, 4}}, {"other", other_set}}), ProcessId(3), 0, bounds);
  }

  WorldBounds bounds;
};

TEST_F(KeptRolesAmongWorlds, OutliveAChangeOfASetThatSpansWorlds) {
  EXPECT_TRUE(fits(role_with({1, 2, 3, 4}), role_with({2, 3, 4})));
  EXPECT_TRUE(fits(role_with({1, 2, 3, 4}), role_with({3, 4})));
}

TEST_F(KeptRolesAmongWorlds, ChangeWithASetWithinTheWorld) {
  EXPECT_FALSE(fits(role_with({3, 4}), role_with({4, 3})));
  EXPECT_FALSE(fits(role_with({4}), role_with({3})));
}

// Release 0.7.0 counted every set, and its flush folders have such roles.
TEST_F(KeptRolesAmongWorlds, FitThoseThatCountedASpanningSetOnceTheOtherWorldsHaveEnded) {
  const Role old =
      role_in(view_of({{"own", {3, 4}}, {"other", {1, 2, 3, 4}}}), ProcessId(3), 0, std::nullopt);
  bounds.spanning_sets = {"other"};
  EXPECT_TRUE(fits(old, role_with({3, 4})));
}

}  // namespace
}  // namespace pset::keep
