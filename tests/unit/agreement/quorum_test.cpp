#include "agreement/quorum.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "agreement/assent.hpp"
#include "agreement/roster_requests.hpp"
#include "fixtures.hpp"

namespace pset::test {
namespace {

auto plan_change(const Roster& roster, const RosterRequests& requests, const Hearing& hearing) {
  RosterQueue queue;
  queue.add(kStart, requests);
  queue.drop_settled(kStart, roster);
  return queue.plan(roster, hearing);
}

auto plan(const Roster& roster, const RosterRequests& requests, const Bitmap& standing) {
  return plan_change(roster, requests, {standing, {}, {}});
}

TEST(Tally, IsSentWithoutRepeatingItself) {
  Tally tally{seats({1, 2, 900}), seats({1, 2}), seats({2, 5}), seats({1}), seats({900})};
  const Tally copy = decode<Tally>(encode(tally)).value();
  EXPECT_EQ(std::tie(copy.alive, copy.yes, copy.standing, copy.readable, copy.no),
            std::tie(tally.alive, tally.yes, tally.standing, tally.readable, tally.no));

  Bitmap scattered;
  for (NodeId seat; seat.value < 10000; seat.value += 3) scattered.set(seat);
  EXPECT_LT(encode(Tally{scattered, scattered, scattered, scattered}).size(), 1300U);
}

TEST(Roster, IsTheSameOnceDecoded) {
  const Roster roster = roster_of(30)
                            .changed({.added = {new_seat(30), new_seat(31), new_seat(32)}})
                            .changed({.admitted = {{NodeId(1), Incarnation(9)}}})
                            .changed({.retired = {NodeId(2)}, .absent = seats({3})})
                            .changed({.expired = seats({4})});
  const Roster copy = decode<Roster>(encode(roster)).value();
  EXPECT_EQ(copy.voters(), first_seats(33) - seats({2, 4}));
  EXPECT_EQ(copy.absent(), seats({3}));
  EXPECT_EQ(copy.expired(), seats({4}));
  EXPECT_EQ(copy.surplus(), 1U);
  EXPECT_EQ(copy.seat_at(address_of(31)), NodeId(31));
  EXPECT_EQ(copy.digest(), roster.digest());
  EXPECT_NE(copy.digest(), roster.changed({.admitted = {{NodeId(5), Incarnation(9)}}}).digest());
  EXPECT_FALSE(decode<Roster>(encode(Roster::Encoded{.voters = seats({0})})));
}

RC_GTEST_PROP(Quorum, AgreesWithCountingOneByOne, ()) {
  const auto size = *rc::gen::inRange(1U, 200U);
  const auto silent_percent = *rc::gen::element(0, 10, 50);
  const auto noted_percent = *rc::gen::element(0, 90, 100);
  const auto chance = [](int percent) {
    return *rc::gen::resize(100, rc::gen::inRange(0, 100)) < percent;
  };
  RosterChange change;
  Tally tally;
  double roster = 0;
  double yes = 0;
  double standing = 0;
  double readable = 0;
  int unexcused = 0;
  for (NodeId node; node.value < size; node = node.next()) {
    const int votes = node.value == 0 || chance(90) ? 1 : 0;
    if (votes == 0) change.retired.push_back(node);
    roster += votes;
    const bool silent = chance(silent_percent);
    const bool absent = chance(silent ? noted_percent : 5);
    if (absent) change.absent.set(node);
    if (silent) {
      unexcused += absent ? 0 : votes;
      continue;
    }
    tally.yes.set(node);
    yes += votes;
    if (chance(50)) {
      tally.standing.set(node);
      standing += absent ? 0 : votes;
    }
    if (chance(55)) {
      tally.readable.set(node);
      readable += votes;
    }
  }
  const bool restart = unexcused == 0 && yes >= roster * 0.9 - 1e-9 && readable > roster / 2;
  RC_ASSERT(is_quorum(tally, roster_of(size).changed(change)) ==
            (standing > roster / 2 || restart));
}

TEST(Quorum, AssentCountsOnlyBesideASyncedMajorityThatIsNotAbsent) {
  const auto holds = [](const Roster& roster, const Bitmap& synced, const Bitmap& assent) {
    return is_quorum({.yes = synced, .readable = synced, .assent = assent}, roster);
  };
  const Roster roster = roster_of(11);
  EXPECT_TRUE(holds(roster, first_seats(6), first_seats(11)));
  EXPECT_FALSE(holds(roster, first_seats(6), first_seats(10)));
  EXPECT_FALSE(holds(roster, first_seats(5), first_seats(11)));
  EXPECT_FALSE(holds(roster.changed({.absent = seats({0})}), first_seats(6), first_seats(11)));
}

TEST(Quorum, AssentCountsOnlyInAWaveThatBeganAfterTheMajorityHadSynced) {
  using namespace std::chrono_literals;
  MemoryDisk disk;
  const Log log = disk.found(0, genesis(3));
  const Tally tally{.yes = seats({0, 1}), .readable = seats({0, 1}), .assent = seats({2})};
  AssentGate gate;
  const auto holds = [&](uint64_t term, Duration started, Duration now) {
    const Wave wave{.started = started, .question = Vote{Term(term)}};
    return gate.is_quorum(Time(now), wave, tally, log.membership());
  };
  EXPECT_FALSE(holds(5, 1s, 3s));
  EXPECT_FALSE(holds(5, 2s, 4s));
  EXPECT_TRUE(holds(5, 4s, 5s));
  EXPECT_FALSE(holds(6, 6s, 7s));
}

TEST(Quorum, AnAssentersLogCountsAsReadableOnlyWhereItsAssentCounts) {
  Tally tally{.yes = seats({0, 1}), .readable = seats({0, 2}), .assent = seats({2})};
  EXPECT_TRUE(is_quorum(tally, roster_of(3)));
  tally.torn = seats({2});
  EXPECT_FALSE(is_quorum(tally.without_risks(), roster_of(3)));

  const Roster roster = roster_of(11).changed({.absent = seats({10})});
  EXPECT_FALSE(is_quorum({.yes = first_seats(10), .readable = seats({0, 1, 2, 3, 4, 10})}, roster));
}

TEST(Quorum, AnExactHalfIsNone) {
  const Bitmap half = seats({0, 1});
  EXPECT_FALSE(is_quorum({half, half, half, half}, roster_of(4)));
}

TEST(Quorum, ARecoveryNeedsAllWhoAnsweredTheOperator) {
  const Bitmap majority = seats({0, 1, 2});
  Tally tally{.alive = majority, .yes = majority, .vouched = majority, .named = majority};
  EXPECT_TRUE(is_quorum(tally, roster_of(5)));
  tally.named.set(NodeId(3));
  EXPECT_FALSE(is_quorum(tally, roster_of(5)));
  tally.yes.set(NodeId(3));
  EXPECT_TRUE(is_quorum(tally, roster_of(5)));
}

TEST(Quorum, AReplyHeardTwiceCountsOnce) {
  const Tally reply{seats({1}), seats({1}), seats({1})};
  Tally tally;
  EXPECT_TRUE(tally.merge(reply));
  EXPECT_FALSE(tally.merge(reply));
  EXPECT_FALSE(is_quorum(tally, roster_of(3)));
}

TEST(Quorum, ARosterChangeNeedsBothRostersUntilItIsCommitted) {
  MemoryDisk disk;
  Log log = disk.found(0, genesis(3));
  log.append(entry(0, RosterChange{.added = {new_seat(3), new_seat(4)}}));
  const auto holds = [&](const Bitmap& yes) { return log.membership().quorum({yes, yes, yes}); };
  EXPECT_FALSE(holds(seats({0, 1})));
  EXPECT_FALSE(holds(seats({0, 3, 4})));
  EXPECT_TRUE(holds(seats({0, 1, 3})));
  log.commit_through(Index(2));
  EXPECT_TRUE(holds(seats({0, 3, 4})));
}

TEST(RosterChanges, ADelayedAdmissionCannotPushOutALaterIncarnation) {
  const Roster roster = roster_of(3).changed({.admitted = {{NodeId(1), Incarnation(9)}}});
  const RosterRequests stale{.admit = {{{NodeId(1), Incarnation(8)}, first_incarnation_of(1)}}};
  EXPECT_EQ(plan(roster, stale, seats({0, 1, 2})), nullptr);
}

TEST(RosterChanges, NoChangeLeavesTheLivingWithoutAMajority) {
  const Roster roster = roster_of(5);
  const Bitmap living = seats({0, 1, 2});
  EXPECT_EQ(plan(roster, {.retire = {{{NodeId(0)}}}}, living), nullptr);
  EXPECT_NE(plan(roster, {.retire = {{{NodeId(4)}}}}, living), nullptr);
  RosterRequests joins;
  for (uint32_t seat = 5; seat < 15; ++seat) joins.join.push_back({new_seat(seat), 5});
  EXPECT_EQ(plan(roster, joins, roster.voters())->added.size(), 4U);
}

TEST(RosterChanges, TheFirstToBeGoneTakesAlongAllWhoAreJudged) {
  const Roster roster = roster_of(20);
  const Bitmap living = first_seats(18);
  const Bitmap judged = seats({18, 19});
  EXPECT_EQ(plan_change(roster, {}, {living, judged, {}}), nullptr);
  const auto change = plan_change(roster, {}, {living, judged, seats({19})});
  const Roster next = roster.changed(*change);
  EXPECT_EQ(next.absent(), judged);
  EXPECT_EQ(plan_change(next, {}, {living, judged, judged}), nullptr);
}

TEST(RosterChanges, NobodyIsMarkedAbsentPastATenth) {
  const Bitmap gone = seats({17, 18, 19});
  EXPECT_EQ(plan_change(roster_of(20), {}, {first_seats(17), gone, gone}), nullptr);
}

TEST(RosterChanges, AnAbsenceEndsWithAReturnAnAdmissionOrARetirement) {
  const Roster roster = roster_of(30).changed({.absent = seats({27, 28, 29})});
  EXPECT_EQ(roster.changed(*plan(roster, {}, first_seats(28))).absent(), seats({28, 29}));
  EXPECT_EQ(roster.changed({.admitted = {{NodeId(28), Incarnation(9)}}}).absent(), seats({27, 29}));
  EXPECT_EQ(roster.changed({.retired = {NodeId(29)}}).absent(), seats({27, 28}));
}

}  // namespace
}  // namespace pset::test
