#include <gmock/gmock.h>

#include "unit/fence/network.hpp"

namespace pset::fence {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

std::string noise(Draws& draws, size_t size) {
  std::string bytes;
  while (bytes.size() < size) bytes += fmt::format("{:x}", draws.next());
  return bytes.substr(0, size);
}

void give_all(Network& network, size_t size) {
  for (Station& station : network.stations) station.give(noise(network.draws, size));
}

void expect_results(const Network& network, size_t fences) {
  for (size_t number = 0; number < fences; ++number) {
    const std::string expected = network.expected(number);
    for (const Station& station : network.stations) {
      ASSERT_EQ(station.results.size(), fences);
      ASSERT_TRUE(station.results[number] == expected) << "fence " << number;
    }
  }
}

TEST(Fence, EveryNodeGetsEveryPartInOrderWithNoTimerNeeded) {
  for (const uint32_t nodes : {1, 2, 5, 6, 23}) {
    // A part is 8 bytes longer in the stream, so some of these end at a chunk's edge.
    for (const size_t size : {0U, 1U, kChunkBytes - 8, kChunkBytes - 7, 2 * kWindowBytes - 8}) {
      Network network(nodes);
      give_all(network, size);
      network.run(kAskAgainAfter - 1ms);
      SCOPED_TRACE(fmt::format("{} nodes, {} bytes", nodes, size));
      expect_results(network, 1);
    }
  }
}

TEST(Fence, NobodyGetsAResultUntilTheLastHasGivenAndThenAllDoAtOnce) {
  for (uint32_t late = 0; late < 7; ++late) {
    Network network(7);
    for (uint32_t node = 0; node < 7; ++node) {
      if (node != late) network.stations[node].give("early");
    }
    network.run(1050ms);
    for (const Station& station : network.stations) EXPECT_TRUE(station.results.empty());
    network.stations[late].give("late");
    network.run(10ms);
    expect_results(network, 1);
  }
}

TEST(Fence, EarlyChildrenAreAskedAgainOnlyForLargeParts) {
  for (const size_t size : {kMaxEarlyBytes - 8, kMaxEarlyBytes - 7}) {
    Network network(5);
    for (uint32_t node = 5; node-- > 0;) {
      network.stations[node].give(std::string(size, 'x'));
      network.run(10ms);
    }
    expect_results(network, 1);
    EXPECT_EQ(network.packets, size + 8 <= kMaxEarlyBytes ? 2 * 4 : 4 * 4);
  }
}

TEST(Fence, ItWaitsForItsDaemonToLearnOfTheVersion) {
  Network network(3);
  network.stations[1].known = kWorld.set.version.previous();
  give_all(network, 10);
  network.run(1s);
  EXPECT_TRUE(network.stations[0].results.empty());
  network.stations[1].known = kWorld.set.version;
  network.run(10ms);
  expect_results(network, 1);
}

TEST(Fence, SeriesSurviveLossRepeatsReorderingAndRestarts) {
  constexpr size_t kFences = 4;
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    Network network(1 + seed % 14, seed);
    Draws& draws = network.draws;
    network.mishaps = 0.1;
    for (int turn = 0; turn < 1500; ++turn) {
      for (Station& station : network.stations) {
        if (station.results.size() == station.given.size() && station.given.size() < kFences) {
          station.give(noise(draws, draws.below(3) == 0 ? draws.below(2 * kChunkBytes) : 0));
        }
        if (turn < 300 && draws.below(100) == 0) station.restart();
        ASSERT_LE(station.stores_held(), 2);
      }
      network.run(turn < 300 ? Duration(2ms) * draws.between(1, 10) : 30ms);
    }
    SCOPED_TRACE(fmt::format("seed {}", seed));
    expect_results(network, kFences);
  }
}

TEST(Fence, ARootThatRestartsWhileHandingDownGoesOnFromWhereEachChildIs) {
  Network network(9);
  give_all(network, 200'000);
  while (network.bytes < 6'000'000) network.run(1ms);
  ASSERT_TRUE(network.stations[0].results.empty());
  network.stations[0].restart();
  network.run(1s);
  expect_results(network, 1);
}

TEST(Fence, ANodeServesItsChildrenAfterItsLauncherHasGone) {
  Network network(2);
  give_all(network, 10);
  network.run(1ms);
  network.stations[1].paused = true;
  network.run(10ms);
  ASSERT_EQ(network.stations[0].results.size(), 1);
  network.stations[0].machine->closed(kClient);
  network.stations[1].inbox.clear();
  network.stations[1].paused = false;
  network.run(1s);
  expect_results(network, 1);
}

TEST(Fence, StepsAreShortAndAChildThatStallsIsSentOneWindow) {
  Network network(5);
  Station& stalled = network.stations[4];
  for (Station& station : network.stations) {
    station.give(std::string(&station == &stalled ? 0 : kMaxPartBytes, 'x'));
  }
  network.run(1ms);
  stalled.paused = true;
  network.run(5s);
  size_t waiting = 0;
  for (const auto& [from, body] : stalled.inbox) waiting += body.size();
  EXPECT_LE(waiting, kWindowBytes + 200);
  EXPECT_EQ(network.stations[3].results.size(), 1);
  stalled.paused = false;
  network.run(1s);
  expect_results(network, 1);
  EXPECT_LE(network.largest_step, kStepBytes + kFanout * kChunkBytes);
}

TEST(Fence, TheResultIsPipelinedAndCrossesEachHopOnce) {
  Network network(86);  // five levels
  give_all(network, 30'000);
  const size_t size = network.expected(0).size();
  const auto one_hop = 2ms * size / kWindowBytes;
  network.run(2 * one_hop);
  expect_results(network, 1);
  EXPECT_LT(network.bytes, size * (85 + 5));
}

TEST(Fence, WhileARepairLoomsALargeFenceTricklesAndThenGoesOnAtOnce) {
  Network network(6);
  const auto trouble = [&](bool troubled) {
    for (Station& station : network.stations) station.troubled = troubled;
  };
  give_all(network, kMaxPartBytes);
  network.run(10ms);
  trouble(true);
  const size_t before = network.bytes;
  network.run(20 * kRestPerChunk);
  EXPECT_GT(network.bytes, before + kChunkBytes);
  EXPECT_LT(network.bytes, before + 3 * 21 * kChunkBytes);  // two relays, and a leaf's part
  for (const Station& station : network.stations)
    EXPECT_GT(station.machine->deadline(), network.now - 1ms);
  trouble(false);
  network.run(100ms);
  expect_results(network, 1);
}

TEST(Fence, ASmallFenceHardlyWaitsForARepairThatLooms) {
  Network network(23);
  for (Station& station : network.stations) station.troubled = true;
  give_all(network, 10);
  network.run(20ms);
  expect_results(network, 1);
}

TEST(Fence, AFinishedFenceSendsNothingAndIsDroppedByTheNext) {
  Network network(6);
  for (int fence = 0; fence < 3; ++fence) {
    give_all(network, 100'000);
    network.run(100ms);
  }
  const size_t packets = network.packets;
  network.run(2s);
  EXPECT_EQ(network.packets, packets);
  for (const Station& station : network.stations) {
    EXPECT_EQ(station.machine->deadline(), kNever);
    EXPECT_EQ(station.stores_held(), 1);
  }
}

TEST(Fence, ANewVersionEndsAFenceThatWaitsForADeadNode) {
  Network network(6);
  network.stations[3].paused = true;
  give_all(network, 1000);
  network.run(1s);
  network.stations[3].paused = false;
  for (Station& station : network.stations) station.known = kWorld.set.version.next();
  network.run(1ms);
  for (const Station& station : network.stations) {
    EXPECT_EQ(station.errors.at(kClient).status, PSET_SUPERSEDED);
    EXPECT_EQ(station.stores_held(), 0);
    EXPECT_EQ(station.machine->deadline(), kNever);
  }
}

TEST(Fence, AResultOverTheLimitFailsAtEveryNode) {
  Network network(64);
  for (Station& station : network.stations) station.give(std::string(kMaxPartBytes, 'x'));
  network.run(1s);
  for (const Station& station : network.stations) {
    EXPECT_THAT(station.errors.at(kClient).message, HasSubstr("more than 64 MiB"));
  }
}

TEST(Fence, PacketsOfOtherWorldsStrangersAndWrongSizesAreIgnored) {
  Network network(2);
  Station& root = network.stations[0];
  root.give("root");
  network.run(1ms);
  const std::string part = write_part({NodeId(1), "evil"});
  const auto packet = [&](FenceId id, uint32_t total) {
    return begin_packet({id, Chunk{total, 0}}) + part;
  };
  root.inbox = {{address_of(1), packet({kWorld.stamp + 1, 0}, 12)},
                {address_of(1), packet({kWorld.stamp, 1}, 12)},
                {address_of(5), packet({kWorld.stamp, 0}, 12)},
                {address_of(1), packet({kWorld.stamp, 0}, 11)},
                {address_of(1), packet({kWorld.stamp, 0}, 13)}};
  network.run(1ms);
  network.stations[1].give("good");
  network.run(10ms);
  expect_results(network, 1);
}

TEST(Fence, ASecondLauncherTakesOverAndWorldsAreLimited) {
  Network network(1);
  Station& station = network.stations[0];
  station.give("first");
  station.machine->give(ClientId(2), {{kWorld.set, 78}});
  for (uint64_t other = 3; other <= kMaxWorlds + 2; ++other) {
    station.machine->give(ClientId(other), {{{fmt::to_string(other), Version(3)}, other}});
  }
  station.machine->closed(ClientId(3));
  station.machine->give(ClientId(99), {{{"last", Version(3)}, 99}});
  network.run(1ms);
  EXPECT_EQ(station.errors.size(), 2);
  EXPECT_THAT(station.errors.at(kClient).message, HasSubstr("another launcher"));
  EXPECT_THAT(station.errors.at(ClientId(kMaxWorlds + 2)).message, HasSubstr("2048 worlds"));
  EXPECT_EQ(station.stores_held(), kMaxWorlds);
}

TEST(Fence, ALackOfMemoryIsTheLaunchersError) {
  Network network(1);
  network.stations[0].out_of_memory = true;
  give_all(network, 1);
  network.run(1ms);
  EXPECT_EQ(network.stations[0].errors.at(kClient).status, PSET_SYSTEM_ERROR);
}

TEST(FenceTree, ParentsAndChildrenAgreeAndTheTreeIsShallow) {
  const Roster roster = roster_of(5000);
  std::vector<NodeId> nodes;
  for (uint32_t node = 1; node < 5000; node += 2) nodes.emplace_back(node);
  std::map<Address, Address> parents;
  std::map<Address, int> depths;
  for (const NodeId node : nodes) {
    const Address self = address_of(node.value);
    const Place place = place_among(nodes, node, roster);
    ASSERT_EQ(place.parent.value_or(Address()), parents[self]);
    ASSERT_EQ(place.parent.has_value(), node != nodes.front());
    ASSERT_LE(place.children.size(), kFanout);
    ASSERT_LE(depths[self], 6);
    for (const Address child : place.children) {
      ASSERT_TRUE(parents.emplace(child, self).second);
      depths[child] = depths[self] + 1;
    }
  }
}

TEST(FenceBytes, CutPacketsAndResultsAreRefused) {
  const std::string packet = begin_packet({{1, 2}, Ack{3, true}});
  const std::string result = write_part({NodeId(4), "abc"});
  EXPECT_TRUE(read_packet({packet}));
  for (size_t size = 1; size < packet.size(); ++size) {
    EXPECT_FALSE(read_packet({packet.substr(0, size)}));
  }
  for (size_t size = 1; size < result.size(); ++size) {
    EXPECT_FALSE(read_parts(result.substr(0, size)));
  }
  EXPECT_EQ(read_parts(result + result)->at(1).bytes, "abc");
}

}  // namespace
}  // namespace pset::fence
