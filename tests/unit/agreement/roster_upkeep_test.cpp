// Which seats go, by an operator's word or by the job's own count.
#include <gtest/gtest.h>

#include "agreement/expiry.hpp"
#include "agreement/roster_requests.hpp"
#include "fixtures.hpp"

namespace pset::test {
namespace {

using namespace std::chrono_literals;

// The roster after the coordinator has granted the requests, while all are in good standing.
Roster granted(const Roster& roster, const RosterRequests& requests) {
  RosterQueue queue;
  queue.add(kStart, requests);
  const Bitmap none;
  const auto change = queue.plan(roster, {roster.voters(), none, none});
  return roster.changed(decode<RosterChange>(encode(*change)).value());
}

Roster joined(const Roster& roster, NewSeat seat) {
  return granted(roster, {.join = {{std::move(seat), roster.seats()}}});
}

TEST(RosterUpkeep, ARetirementUsesUpALaterJoin) {
  Roster roster = granted(roster_of(5), {.retire = {{{NodeId(3), NodeId(4)}}}});
  roster = decode<Roster>(encode(roster)).value();
  roster = joined(joined(roster, new_seat(5)), new_seat(6));
  EXPECT_EQ(roster.surplus(), 0U);
  EXPECT_EQ(joined(roster, new_seat(7)).surplus(), 1U);
}

// Its snapshots have no such debt, and a daemon that replays the log must agree with them.
TEST(RosterUpkeep, ARetirementByAnEarlierReleaseDoesNot) {
  const Roster roster = roster_of(5).changed({.retired = {NodeId(4)}});
  EXPECT_EQ(joined(roster, new_seat(5)).surplus(), 1U);
}

TEST(RosterUpkeep, RetiringAnExpiredSeatTakesItsHostsNextOneButNotAnotherHosts) {
  const Roster expired = roster_of(5).changed({.expired = seats({4})});
  NewSeat seat = new_seat(4);
  EXPECT_EQ(granted(joined(expired, seat), {.retire = {{{NodeId(4)}}}}).voters(), first_seats(4));
  seat.host.name = "another";
  EXPECT_TRUE(granted(joined(expired, seat), {.retire = {{{NodeId(4)}}}}).voters().test(NodeId(5)));
}

TEST(RosterUpkeep, ASilenceIsHandedOnBeforeAnyoneHasJoined) {
  const Settings settings{.retire_after = 2s};
  const Roster roster = roster_of(3);
  Expiry first(settings, kStart);
  for (Time now = kStart; now < kStart + 3s; now += settings.beat_interval()) {
    first.heard(first_seats(2));
    first.beat(now, roster, first_seats(2));
  }
  Expiry second(settings, kStart + 3s);
  second.inherit(first.longest(roster));
  const auto any = [](NodeId /*node*/) { return true; };
  EXPECT_EQ(second.due(roster, any), Bitmap());
  EXPECT_EQ(second.due(joined(roster, new_seat(3)), any), seats({2}));
}

TEST(RosterUpkeep, OfTwoRetirementsThatCountOnOneSpareNodeOnlyTheFirstGoes) {
  const Roster roster = roster_of(7);
  RosterQueue queue;
  queue.add(kStart, {.retire = {{{NodeId(1)}, false}, {{NodeId(2)}, false}}});
  const Bitmap none;
  const auto at_most_one = [](const std::vector<NodeId>& nodes) { return nodes.size() <= 1; };
  const auto change = queue.plan(roster, {roster.voters(), none, none, {}, at_most_one});
  EXPECT_EQ(change->retired, std::vector{NodeId(1)});
}

TEST(RosterUpkeep, ARetirementThatWouldLeaveNoMajorityBlocksNoOtherAndLapsesByItself) {
  const Roster roster = roster_of(5);
  const Bitmap living = first_seats(3);
  const Bitmap none;
  RosterQueue queue;
  queue.add(kStart, {.retire = {{{NodeId(1), NodeId(2)}}}});
  queue.add(kStart + 1500ms, {.retire = {{{NodeId(3), NodeId(4)}}}});
  const std::vector dead{NodeId(3), NodeId(4)};
  EXPECT_EQ(queue.plan(roster, {living, none, none})->retired, dead);
  queue.drop_settled(kStart + 2s, roster.changed({.retired = dead}));
  EXPECT_TRUE(queue.empty());
}

}  // namespace
}  // namespace pset::test
