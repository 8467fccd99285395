// After a loss of carrier, a node's packets to the neighbours that it wrote to meanwhile are lost
// until Linux repeats its ARP requests.
#include "base/arp.hpp"
#include "overlay/observers.hpp"
#include "stage.hpp"

namespace pset::sim {
namespace {

constexpr uint32_t kNodes = 40;

// The parameter tells whether the link is the coordinator's, or a leaf's.
class CarrierLoss : public testing::TestWithParam<bool> {
 protected:
  // In a new job. The node has written to all but its acquaintance number `place`.
  Daemon& flap(size_t place) {
    ranks = stage.emplace(Shape{.nodes = kNodes}, ocean_of(kNodes)).attach_ranks(kNodes);
    stage->run_for(1s + place * 13ms);
    const Machine node = GetParam() ? stage->coordinator() : stage->leaves().at(0);
    Daemon& daemon = stage->daemon(node);
    const Machine fresh = acquaintances_of(daemon.node().roster(), NodeId(node)).at(place).value;
    const auto cable = stage->cluster.isolate({node});
    stage->cluster.cut({node}, stage->cluster.all_but({node, fresh}), false);
    stage->run_for(450ms);
    stage->cluster.mend(cable);
    return daemon;
  }

  std::optional<Stage> stage;
  std::vector<Process*> ranks;
};
INSTANTIATE_TEST_SUITE_P(OfTheCoordinator, CarrierLoss, testing::Bool());

TEST_P(CarrierLoss, OneBystanderThatTheKernelAnswersStopsTheVerdict) {
  for (size_t place = 0; place < 24; ++place) {
    flap(place);
    stage->run_for(kArpRetry);
    EXPECT_EQ(stage->version("ocean"), 1) << place;
  }
}

TEST_P(CarrierLoss, ANodeStaysInTouchThroughItsOneFreshAcquaintance) {
  const auto is_stopped = [](Process* rank) {
    return rank->check({"ocean", Version(1)}) != PSET_STATE_UNCHANGED;
  };
  for (size_t place = 0; place < 12; ++place) {
    Daemon& daemon = flap(place);
    daemon.post([&] { daemon.node().carrier_returned(daemon.now()); });
    const auto any_stops = [&] { return std::ranges::any_of(ranks, is_stopped); };
    EXPECT_FALSE(stage->eventually(any_stops, kArpRetry)) << place;
  }
}

// One packet has spoiled the gateway's entry, so the node can answer only its own subnet.
TEST(CarrierLossBehindAGateway, ANeighbourInTheHostListStopsTheVerdict) {
  constexpr uint32_t kMany = 100;
  for (const Machine node : {0, 24, 41, 99}) {
    Stage stage({.nodes = kMany}, ocean_of(1));
    stage.attach(node, 0);
    stage.run_for(1s);
    const auto cable = stage.cluster.isolate({node});
    stage.cluster.cut({node}, stage.cluster.all_but({node, node ^ 1}), false);
    stage.run_for(450ms);
    stage.cluster.mend(cable);
    stage.run_for(kArpRetry);
    EXPECT_EQ(stage.version("ocean"), 1) << node;
  }
}

class CarrierLossInASmallJob : public testing::Test {
 protected:
  // The node has written to everybody but `fresh`.
  void flap(Machine node, Machine fresh) {
    const auto cable = stage->cluster.isolate({node});
    unresolved = stage->cluster.cut({node}, stage->cluster.all_but({node, fresh}), false);
    stage->run_for(450ms);
    stage->cluster.mend(cable);
  }

  // Plays the coordinator's flap and a leaf's, with each other node as the only fresh one.
  void for_each_pair(uint32_t nodes, const std::function<void(Machine)>& then) {
    for (const bool chief : {false, true}) {
      for (Machine fresh = 0; fresh < nodes; ++fresh) {
        ranks = stage.emplace(Shape{.nodes = nodes}, ocean_of(nodes)).attach_ranks(nodes);
        stage->run_for(1s + fresh * 13ms);
        const Machine node = chief ? stage->coordinator() : stage->leaves().at(0);
        if (node == fresh) continue;
        SCOPED_TRACE(fmt::format("n{} of {} reaches only n{}", node, nodes, fresh));
        flap(node, fresh);
        then(node);
        stage->cluster.mend(unresolved);
        stage->settle();
        EXPECT_EQ(stage->version("ocean"), 1);
      }
    }
  }

  std::optional<Stage> stage;
  std::vector<Process*> ranks;
  Network::CutId unresolved = 0;
};

TEST_F(CarrierLossInASmallJob, OneBystanderThatTheKernelAnswersStopsTheVerdict) {
  for_each_pair(9, [&](Machine /*node*/) { stage->run_for(kArpRetry); });
}

TEST_F(CarrierLossInASmallJob, ASuccessorAsksTheBystandersBeforeItsVerdict) {
  constexpr uint32_t kFew = 9;
  for (Machine fresh = 0; fresh < kFew; ++fresh) {
    for (Duration cut_at = 460ms; cut_at < 600ms; cut_at += 40ms) {
      ranks = stage.emplace(Shape{.nodes = kFew}, ocean_of(kFew)).attach_ranks(kFew);
      stage->run_for(1s + fresh * 13ms);
      const Machine chief = stage->coordinator();
      const Machine node = stage->leaves().at(0);
      if (fresh == node || fresh == chief) continue;
      flap(node, fresh);
      stage->run_for(cut_at - 450ms);
      const auto cut = stage->cluster.isolate({chief});
      stage->run_for(450ms);
      stage->cluster.mend(cut);
      EXPECT_EQ(stage->version("ocean"), 1) << fresh;
    }
  }
}

TEST_F(CarrierLossInASmallJob, ANodeStaysInTouchThroughItsOneFreshNeighbour) {
  for (const uint32_t nodes : {3, 4, 9}) {
    for_each_pair(nodes, [&](Machine node) {
      Daemon& daemon = stage->daemon(node);
      daemon.post([&] { daemon.node().carrier_returned(daemon.now()); });
      EXPECT_FALSE(stage->eventually(
          [&] {
            return std::ranges::any_of(ranks, [](Process* rank) {
              return rank->check({"ocean", Version(1)}) != PSET_STATE_UNCHANGED;
            });
          },
          kArpRetry));
    });
  }
}

}  // namespace
}  // namespace pset::sim
