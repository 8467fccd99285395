// After a loss of carrier, a node's packets to the neighbours that it wrote to meanwhile are lost
// until Linux repeats its ARP requests. Here that is all of them, as behind a gateway.
#include "base/arp.hpp"
#include "stage.hpp"

namespace pset::sim {
namespace {

constexpr Duration kLongFreeze = 4850ms;  // just within the process timeout

// The parameters are the job's size, and whether the link is the coordinator's or a leaf's.
class CarrierLoss : public testing::TestWithParam<std::tuple<uint32_t, bool>> {
 protected:
  Machine victim() {
    stage.run_for(Delay::kRemembered + 1013ms);
    return std::get<bool>(GetParam()) ? stage.coordinator() : stage.leaves().at(0);
  }
  void cut_for(Duration span, const Machines& side, bool both_ways) {
    const auto cut = stage.cluster.cut(side, stage.cluster.all_but(side), both_ways);
    stage.cluster.timeline().after(span, [this, cut] { stage.cluster.mend(cut); });
  }
  void begin_flap(Machine node) {
    cut_for(500ms, {node}, true);
    cut_for(500ms + kArpRetry, {node}, false);
  }
  static bool is_stopped(Process* rank) {
    return rank->check({"ocean", Version(1)}) != PSET_STATE_UNCHANGED;
  }
  // The lease of the `excused` node may be over.
  bool is_anybody_stopped(std::optional<Machine> excused) {
    const auto lacks_lease = [&](const Daemon& daemon) {
      return daemon.machine() != excused && daemon.node().lease().until <= daemon.now();
    };
    return std::ranges::any_of(ranks, is_stopped) || !stage.cluster.select(lacks_lease).empty();
  }

  const uint32_t nodes = std::get<uint32_t>(GetParam());
  Stage stage{{.nodes = nodes, .settings = {.arp_wait = kArpRetry}}, ocean_of(nodes)};
  const std::vector<Process*> ranks = stage.attach_ranks(nodes);
};
INSTANTIATE_TEST_SUITE_P(Jobs, CarrierLoss,
                         testing::Combine(testing::Values(3, 4, 9, 40), testing::Bool()));

TEST_P(CarrierLoss, AFlapCostsNoRankNoTouchAndOnlyItsOwnNodesLease) {
  for (int flap = 0; flap < 8; ++flap) {
    const Machine node = victim();
    begin_flap(node);
    ASSERT_FALSE(stage.eventually([&] { return is_anybody_stopped(node); }, 1s + kArpRetry))
        << flap;
    ASSERT_FALSE(stage.eventually([&] { return is_anybody_stopped({}); }, 1s)) << flap;
  }
}

TEST_P(CarrierLoss, AFlapOfEveryLinkCostsNoTouch) {
  for (Duration length{}; length <= 500ms; length += 50ms) {
    stage.run_for(Delay::kRemembered + 1013ms);
    for (const Machine each : stage.cluster.all_but({})) cut_for(length + kArpRetry, {each}, true);
    EXPECT_FALSE(stage.eventually([&] { return std::ranges::any_of(ranks, is_stopped); }, 4s))
        << length / 1ms;
  }
}

TEST_P(CarrierLoss, TouchLeavesTimeForAnElectionAfterTheRetryAndThenEnds) {
  const Machine node = victim();
  stage.population.excuse(node);
  stage.cluster.isolate({node});
  const auto stopped = [&] { return is_stopped(ranks[node]); };
  EXPECT_FALSE(stage.eventually(stopped, 2700ms));
  EXPECT_TRUE(stage.eventually(stopped, 250ms));
}

TEST_P(CarrierLoss, TheLastNodeBackFromASwitchsRestartStays) {
  const Machine node = victim();
  for (const Machine each : stage.cluster.all_but({})) cut_for(11s, {each}, true);
  cut_for(11s + kArpRetry, {node}, false);
  stage.run_for(15s);
  stage.settle();
  EXPECT_EQ(stage.version("ocean"), 1);
}

TEST_P(CarrierLoss, ALostNodeGoesOnceTheRetryIsOver) {
  stage.power_off(victim());
  EXPECT_TRUE(stage.eventually([&] { return stage.version("ocean") == 2; }, 750ms + kArpRetry));
}

// Each fault is within its limit, though together they keep the daemon unheard for 6.45 s.
TEST_P(CarrierLoss, AFlapAndThenAFreezeEvictNobody) {
  const Machine node = victim();
  begin_flap(node);
  stage.run_for(500ms + kArpRetry);
  stage.daemon(node).pause();
  stage.run_for(kLongFreeze);
  stage.daemon(node).resume();
  stage.settle();
  EXPECT_EQ(stage.version("ocean"), 1);
}

TEST_P(CarrierLoss, AFreezeAndThenAFlapEvictNobody) {
  const Machine node = victim();
  stage.daemon(node).pause();
  stage.run_for(kLongFreeze);
  begin_flap(node);
  stage.daemon(node).resume();
  stage.run_for(2s);
  stage.settle();
  EXPECT_EQ(stage.version("ocean"), 1);
}

// Until the verdict, others see just what they see of a flap and then a freeze.
TEST_P(CarrierLoss, ADeadDaemonWhosePortFeignsAFlapGainsOnlyThatTime) {
  const Machine node = victim();
  stage.population.excuse(node);
  stage.daemon(node).set_port(Port::kDropping);
  stage.kill_daemon(node);
  stage.run_for(500ms + kArpRetry);
  stage.daemon(node).set_port(Port::kSquatted);
  stage.run_for(kLongFreeze);
  EXPECT_EQ(stage.version("ocean"), 1);
  EXPECT_TRUE(stage.eventually([&] { return stage.version("ocean") == 2; }, 750ms));
}

}  // namespace
}  // namespace pset::sim
