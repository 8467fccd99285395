// After a loss of carrier, a node's packets to the neighbours that it wrote to meanwhile are lost
// until Linux repeats its ARP requests.
#include "stage.hpp"

namespace pset::sim {
namespace {

constexpr Duration kArpRetry = 1s;

class CarrierLoss : public testing::Test {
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

TEST_F(CarrierLoss, OneBystanderThatTheKernelAnswersStopsTheVerdict) {
  for_each_pair(9, [&](Machine /*node*/) { stage->run_for(kArpRetry); });
}

TEST_F(CarrierLoss, ANodeStaysInTouchThroughItsOneFreshNeighbour) {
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
