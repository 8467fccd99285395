#include "agreement/quorum.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "agreement/roster_requests.hpp"
#include "fixtures.hpp"

namespace pset::test {
namespace {

RC_GTEST_PROP(Quorum, AgreesWithCountingOneByOne, ()) {
  const auto size = *rc::gen::inRange(1U, 200U);
  const auto absent_percent = *rc::gen::element(0, 10, 50);
  const auto chance = [](int percent) {
    return *rc::gen::resize(100, rc::gen::inRange(0, 100)) < percent;
  };
  Bitmap voters;
  Tally tally;
  double roster = 0;
  double yes = 0;
  double standing = 0;
  double readable = 0;
  for (NodeId node; node.value < size; node = node.next()) {
    const int votes = node.value == 0 || chance(90) ? 1 : 0;
    if (votes != 0) voters.set(node);
    roster += votes;
    if (chance(absent_percent)) continue;
    tally.yes.set(node);
    yes += votes;
    if (chance(50)) {
      tally.standing.set(node);
      standing += votes;
    }
    if (chance(55)) {
      tally.readable.set(node);
      readable += votes;
    }
  }
  RC_ASSERT(is_quorum(tally, voters) ==
            (standing > roster / 2 || (yes >= roster * 0.9 - 1e-9 && readable > roster / 2)));
}

TEST(Quorum, AnExactHalfIsNone) {
  const Bitmap half = seats({0, 1});
  EXPECT_FALSE(is_quorum({half, half, half, half}, seats({0, 1, 2, 3})));
}

TEST(Quorum, AReplyHeardTwiceCountsOnce) {
  const Tally reply{seats({1}), seats({1}), seats({1})};
  Tally tally;
  EXPECT_TRUE(tally.merge(reply));
  EXPECT_FALSE(tally.merge(reply));
  EXPECT_FALSE(is_quorum(tally, seats({0, 1, 2})));
}

TEST(Quorum, ARosterChangeNeedsBothRostersUntilItIsCommitted) {
  MemoryDisk disk;
  Log log = disk.found(0, genesis(3));
  log.append(entry(0, RosterChange{.added = {new_seat(3), new_seat(4)}}));
  const auto holds = [&](const Bitmap& yes) {
    return log.membership().quorum({yes, yes, yes}, false);
  };
  EXPECT_FALSE(holds(seats({0, 1})));
  EXPECT_FALSE(holds(seats({0, 3, 4})));
  EXPECT_TRUE(holds(seats({0, 1, 3})));
  log.commit_through(Index(2));
  EXPECT_TRUE(holds(seats({0, 3, 4})));
}

TEST(RosterChanges, ADelayedAdmissionCannotPushOutALaterIncarnation) {
  const Roster roster =
      Roster().changed(*genesis(3)->roster).changed({.admitted = {{NodeId(1), Incarnation(9)}}});
  const RosterRequests stale{.admit = {{{NodeId(1), Incarnation(8)}, first_incarnation_of(1)}}};
  EXPECT_EQ(plan_roster_change(roster, stale, seats({0, 1, 2})), nullptr);
}

TEST(RosterChanges, NoChangeLeavesTheLivingWithoutAMajority) {
  const Roster roster = Roster().changed(*genesis(5)->roster);
  const Bitmap living = seats({0, 1, 2});
  EXPECT_EQ(plan_roster_change(roster, {.retire = {NodeId(0)}}, living), nullptr);
  EXPECT_NE(plan_roster_change(roster, {.retire = {NodeId(4)}}, living), nullptr);
  RosterRequests joins;
  for (uint32_t seat = 5; seat < 15; ++seat) joins.join.push_back({new_seat(seat), 5});
  EXPECT_EQ(plan_roster_change(roster, joins, roster.voters())->added.size(), 4U);
}

}  // namespace
}  // namespace pset::test
