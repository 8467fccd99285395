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

}  // namespace
}  // namespace pset::test
