#include "node/trial.hpp"

#include <gtest/gtest.h>

#include <set>

namespace pset {
namespace {

using namespace std::chrono_literals;

// Node 0 is the coordinator, and 1 to 4 are peers. A round takes 50 ms.
struct Conditions {
  std::set<uint32_t> slow_first_hops{0, 1, 2, 3, 4};
  std::set<uint32_t> slow_peers;
  Duration work_in_a_round = 1ms;
  int rounds = 48;
};

bool finds_gray(const Conditions& conditions) {
  Trial trial(NodeId(0), {NodeId(1), NodeId(2), NodeId(3), NodeId(4)});
  for (int round = 0; round < conditions.rounds; ++round) {
    const NodeId hop = trial.begin_round();
    trial.coordinator_answered(Time(round * 50ms), hop,
                               !conditions.slow_first_hops.contains(hop.value),
                               round * conditions.work_in_a_round);
    for (const NodeId peer : trial.peers())
      trial.peer_answered(peer, !conditions.slow_peers.contains(peer.value));
  }
  return trial.finds_gray();
}

TEST(Trial, NeedsAllOfItsRounds) {
  EXPECT_TRUE(finds_gray({}));
  EXPECT_FALSE(finds_gray({.rounds = 47}));
}

TEST(Trial, ExcusesABusyCoordinator) { EXPECT_FALSE(finds_gray({.work_in_a_round = 6ms})); }

TEST(Trial, ExcusesOneBadLink) { EXPECT_FALSE(finds_gray({.slow_first_hops = {0}})); }

TEST(Trial, BearsOneSlowPeerButNotTwo) {
  EXPECT_TRUE(finds_gray({.slow_peers = {2}}));
  EXPECT_FALSE(finds_gray({.slow_peers = {2, 3}}));
}

}  // namespace
}  // namespace pset
