#include "agreement/election.hpp"

#include <gtest/gtest.h>

#include "fixtures.hpp"

namespace pset::test {
namespace {

TEST(ElectionTest, ACoordinatorThatGaveWayStandsAtOnceIfItsLogBarsAnother) {
  MemoryDisk disk;
  Log log = disk.found(0, genesis(3));
  log.append(std::make_shared<const Entry>());
  const Patience patience(log.genesis().settings);
  Election election(log, patience, kStart);
  election.give_way(kStart);
  ASSERT_GT(election.deadline(), kStart + patience.for_election());

  Shortfall shortfall;
  shortfall.refused.set(NodeId(0));
  election.heard(kStart, {.origin = NodeId(1), .question = shortfall});
  Questions questions;
  election.tick(kStart, {}, questions);
  EXPECT_TRUE(election.is_standing());
}

TEST(ElectionTest, TheFounderOfALargeJobHasNoRivalWhileItsFirstEntryIsFetched) {
  MemoryDisk disk;
  const Log log = disk.found(0, genesis(2000));
  const Patience patience(log.genesis().settings);
  for (NodeId founder(1); founder.value < 2000; founder = founder.next()) {
    Election election(log, patience, kStart);
    election.heard(kStart, {.origin = founder, .question = PreVote{log.end()}});
    Questions questions;
    election.tick(kStart + std::chrono::milliseconds(1900), {}, questions);
    ASSERT_FALSE(election.is_standing());
  }
}

TEST(ElectionTest, TurnsAreFurtherApartOnceACrowdHasStood) {
  MemoryDisk disk;
  const Log log = disk.found(0, genesis(1000));
  const Patience patience(log.genesis().settings);
  const auto wait_after = [&](int candidates) {
    Election election(log, patience, kStart);
    for (int heard = 0; heard < candidates; ++heard) {
      election.heard(kStart, {.origin = NodeId(2), .question = PreVote{log.end()}});
    }
    Questions questions;
    election.tick(election.deadline(), {}, questions);
    return election.deadline() - kStart;
  };
  EXPECT_EQ(wait_after(7), wait_after(1));
  EXPECT_GT(wait_after(12), 2 * wait_after(1));
}

}  // namespace
}  // namespace pset::test
