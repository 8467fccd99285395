#include "overlay/tree.hpp"

#include <gtest/gtest.h>

#include <set>

#include "../agreement/fixtures.hpp"
#include "overlay/observers.hpp"

namespace pset::test {
namespace {

struct Shape {
  std::multiset<Address> reached;
  size_t widest = 0;
  int depth = 0;
  uint32_t far_links = 0;           // between seats that are over eight apart
  std::set<uint32_t> top_cabinets;  // of 128 seats, that hold the root's children
};

void walk(const EntryPointer& first, uint32_t seat, Arc arc, NodeId origin, int depth,
          Shape& shape) {
  shape.reached.insert(address_of(seat));
  shape.depth = std::max(shape.depth, depth);
  if (arc.end - arc.begin == 1) return;
  MemoryDisk disk;
  const Log log = disk.found(seat, first);
  const Patience patience(log.genesis().settings);
  Outbox outbox;
  const auto children = Tree(log.membership(), patience, outbox).children(kStart, arc, origin);
  shape.widest = std::max(shape.widest, children.size());
  for (const Child& child : children) {
    const uint32_t below = child.address.value - address_of(0).value;
    if (std::max(seat, below) - std::min(seat, below) > 8) ++shape.far_links;
    if (depth == 0) shape.top_cabinets.insert(below / 128);
    walk(first, below, child.arc, origin, depth + 1, shape);
  }
}

Shape shape_of(uint32_t size, uint32_t fanout, uint32_t origin) {
  Shape shape;
  walk(genesis(size, fanout), origin, kWholeRing, NodeId(origin), 0, shape);
  return shape;
}

TEST(Tree, ReachesEverySeatOnceFromAnyRoot) {
  for (const uint32_t size : {1, 2, 5, 24, 25, 100}) {
    for (const uint32_t fanout : {2, 3, 16}) {
      const Shape shape = shape_of(size, fanout, size * 2 / 3);
      EXPECT_EQ(shape.reached.size(), size);
      EXPECT_EQ(std::set(shape.reached.begin(), shape.reached.end()).size(), size);
    }
  }
}

TEST(Tree, IsThreeDeepAndNarrowAtFullSize) {
  const Shape shape = shape_of(2550, 16, 40);
  EXPECT_EQ(shape.reached.size(), 2550U);
  EXPECT_EQ(shape.depth, 3);
  EXPECT_LE(shape.widest, 26U);
}

TEST(Tree, KeepsMostLinksAmongNeighboursAndSpreadsTheTopRelays) {
  const Shape shape = shape_of(2550, 16, 0);
  EXPECT_LE(shape.far_links, 2550U / 15);
  EXPECT_GE(shape.top_cabinets.size(), 8U);
}

TEST(Tree, AFarChildIsDoubtedOnlyWhenItFailsToAnswer) {
  using namespace std::chrono_literals;
  MemoryDisk disk;
  const Log log = disk.found(0, genesis(2));
  const Patience patience(log.genesis().settings);
  Outbox outbox;
  Tree tree(log.membership(), patience, outbox);
  const Child child = tree.children(kStart, kWholeRing, NodeId(0)).at(0);
  Time now = kStart;
  for (; now < kStart + 5s; now += 100ms) {
    tree.await(now, child.arc, true);
    EXPECT_TRUE(tree.take_doubts(now + 40ms).empty() || now < kStart + 2s);
    tree.heard(child.address);
    tree.note_round_trip(child.address, 40ms);
  }
  tree.await(now, child.arc, true);
  EXPECT_EQ(tree.take_doubts(now + 80ms).size(), 1U);
}

TEST(Tree, ARelayThatWasPassedOverForItsOwnWaveGetsTheNextOne) {
  MemoryDisk disk;
  const Log log = disk.found(0, genesis(100));
  const Patience patience(log.genesis().settings);
  Outbox outbox;
  Tree tree(log.membership(), patience, outbox);
  const Child first = tree.children(kStart, kWholeRing, NodeId(1)).at(3);
  const NodeId relay(first.address.value - address_of(0).value);
  EXPECT_NE(tree.children(kStart, kWholeRing, relay).at(3).address, first.address);
  EXPECT_EQ(tree.children(kStart, kWholeRing, NodeId(1)).at(3).address, first.address);
}

TEST(Tree, IsPatientWithARelayOnlyWhileNoBeatIsPrompt) {
  using namespace std::chrono_literals;
  MemoryDisk disk;
  const Log log = disk.found(0, genesis(100));
  Patience patience(log.genesis().settings);
  const auto searches_after = [&](Duration wait) {
    Outbox outbox;
    Tree tree(log.membership(), patience, outbox);
    tree.await(kStart, tree.children(kStart, kWholeRing, NodeId(0)).at(3).arc, false);
    tree.tick(kStart + wait);
    return !outbox.take(kJob).empty();
  };
  patience.tick(kStart);
  patience.note_reply(1ms);
  patience.note_reply(400ms);
  EXPECT_TRUE(searches_after(100ms));
  patience.tick(kStart + 2s);
  EXPECT_FALSE(searches_after(499ms));
  EXPECT_TRUE(searches_after(500ms));
}

TEST(Tree, HandsALateRelaysArcToTheMemberThatAnswers) {
  MemoryDisk disk;
  const Log log = disk.found(0, genesis(100));
  const Patience patience(log.genesis().settings);
  Outbox outbox;
  Tree tree(log.membership(), patience, outbox);
  const Child first = tree.children(kStart, kWholeRing, NodeId(0)).at(3);
  tree.await(kStart, first.arc, false);
  tree.tick(tree.deadline());
  const Address standby = outbox.take(kJob).at(0).to;
  ASSERT_EQ(tree.adopt(standby).size(), 1U);
  EXPECT_NE(standby, first.address);
  EXPECT_EQ(tree.children(kStart, kWholeRing, NodeId(0)).at(3).address, standby);
}

TEST(Observers, ADozenTryALateDaemonWithinFiveBeats) {
  const Roster roster = Roster().changed(*genesis(126)->roster);
  std::set<NodeId> tried;
  for (Bulletin bulletin{.late = seats({60})}; bulletin.shift < 5; ++bulletin.shift) {
    for (const NodeId observer : observers_of(roster, bulletin, NodeId(0), NodeId(60)))
      tried.insert(observer);
  }
  EXPECT_EQ(tried.size(), 12U);
}

TEST(Observers, EachLateDaemonHasFourInOtherRacksWhoKnowIt) {
  const Roster roster = Roster().changed(*genesis(2550)->roster);
  Bulletin bulletin;
  Bitmap& late = bulletin.late;
  for (uint32_t seat = 100; seat < 865; ++seat) late.set(NodeId(seat));
  late.for_each([&](NodeId node) {
    const auto observers = observers_of(roster, bulletin, NodeId(0), node);
    ASSERT_EQ(observers.size(), 4U);
    for (const NodeId observer : observers) {
      EXPECT_FALSE(late.test(observer));
      EXPECT_NE(roster.host(observer).rack, roster.host(node).rack);
      EXPECT_EQ(std::ranges::count(observed_by(roster, bulletin, NodeId(0), observer), node), 1);
    }
  });
}

}  // namespace
}  // namespace pset::test
