// Verdicts that waive the ARP wait. The stage fails on any eviction that a test has not excused.
#include "base/arp.hpp"
#include "stage.hpp"

namespace pset::sim {
namespace {

constexpr Duration kQuickVerdict = 700ms;
constexpr Duration kRest = Delay::kRemembered + 2013ms;

// One rank on each node, and the default ARP wait.
class SidePathJob {
 public:
  explicit SidePathJob(Shape shape) : SidePathJob(shape, ocean_of(shape.nodes)) {}
  SidePathJob(Shape shape, const Layout& layout) : stage(with_arp_wait(shape), layout) {
    stage.attach_ranks(shape.nodes);
    stage.run_for(kRest);
  }

  [[nodiscard]] bool is_in(Machine machine) {
    return stage.cluster.sets().live(ProcessId(machine + 1));
  }
  Duration time_until_out(Machine machine) {
    const Time began = stage.cluster.timeline().now();
    EXPECT_TRUE(stage.eventually([&] { return !is_in(machine); }));
    return stage.cluster.timeline().now() - began;
  }
  Duration lose(Machine machine) {
    stage.power_off(machine);
    return time_until_out(machine);
  }
  // Another program of the node writes to all peers just before the carrier returns.
  void flap(Machine machine, Duration length = 500ms) {
    stage.cluster.flap(machine, length, stage.cluster.all_but({machine}), length + kArpRetry);
  }
  [[nodiscard]] ArpWaits arp_waits() {
    return stage.daemon(stage.leaves().at(0)).status().arp_waits.value_or(ArpWaits());
  }

  Stage stage;

 private:
  static Shape with_arp_wait(Shape shape) {
    shape.settings.arp_wait = kArpRetry;
    return shape;
  }
};

// The parameters are the job's size, and whether the victim is the coordinator or a leaf.
class OneLink : public testing::TestWithParam<std::tuple<uint32_t, bool>> {
 protected:
  explicit OneLink(bool has_broadcasts = false)
      : job({.nodes = std::get<uint32_t>(GetParam()),
             .nodes_per_link = kMaxNodes,
             .has_broadcasts = has_broadcasts}) {}

  Machine victim() {
    return std::get<bool>(GetParam()) ? job.stage.coordinator() : job.stage.leaves().at(0);
  }

  SidePathJob job;
};
INSTANTIATE_TEST_SUITE_P(Jobs, OneLink,
                         testing::Combine(testing::Values(3, 4, 9, 40), testing::Bool()));

// Notices of flaps would hide a fault in the side paths, so only these tests have them.
class OneSubnet : public OneLink {
 protected:
  OneSubnet() : OneLink(true) {}
};
INSTANTIATE_TEST_SUITE_P(Jobs, OneSubnet,
                         testing::Combine(testing::Values(3, 4, 9, 40), testing::Bool()));

TEST_P(OneLink, ALostNodeGoesAfterTheRideThrough) {
  EXPECT_TRUE(job.arp_waits().few_neighbours.empty());
  EXPECT_LT(job.lose(victim()), kQuickVerdict);
}

TEST_P(OneLink, AFlapWhileTheDaemonIsPausedEvictsNobody) {
  for (int round = 0; round < 4; ++round) {
    const Machine node = victim();
    job.stage.daemon(node).pause();
    job.flap(node);
    job.stage.run_for(1s);
    job.stage.daemon(node).resume();
    job.stage.run_for(kRest);
  }
  EXPECT_EQ(job.stage.version("ocean"), 1);
}

TEST_P(OneLink, AFlapThatEndsAsHeavyLossBeginsEvictsNobody) {
  for (int round = 0; round < 25; ++round) {
    job.flap(victim());
    job.stage.run_for(499ms);
    job.stage.cluster.network().set_weather({.loss = 0.2});
    job.stage.run_for(500ms);
    job.stage.cluster.network().set_weather({});
    job.stage.run_for(kRest);
  }
  EXPECT_EQ(job.stage.version("ocean"), 1);
}

TEST_P(OneLink, WitnessesThatHaveLostTheirNeighbourEntriesKeepTheWait) {
  for (Daemon& daemon : job.stage.cluster.daemons()) daemon.side_paths().forget_neighbours();
  job.flap(victim());
  job.stage.run_for(kRest);
  EXPECT_EQ(job.stage.version("ocean"), 1);
}

TEST_P(OneLink, TwoFlapsWithinOneRetryOfArpEvictNobody) {
  const Machine node = victim();
  job.flap(node, 400ms);
  job.stage.run_for(900ms);
  job.stage.cluster.flap(node, 500ms, {}, {});
  job.stage.run_for(kRest);
  EXPECT_EQ(job.stage.version("ocean"), 1);
}

TEST_P(OneLink, QuickFlapsThatKeepPuttingArpsRetryOffEvictNobody) {
  const Machine node = victim();
  for (int flap = 0; flap < 5; ++flap) {
    job.flap(node, 200ms);
    job.stage.run_for(750ms);
  }
  job.stage.run_for(kRest);
  EXPECT_EQ(job.stage.version("ocean"), 1);
}

// No witness can see these flaps, and together they outlast the process timeout.
TEST_P(OneSubnet, ALongSeriesOfInstantFlapsEvictsNobody) {
  const Machine node = victim();
  for (int flap = 0; flap < 15; ++flap) {
    job.flap(node, 1ms);
    job.stage.run_for(600ms);
  }
  job.stage.run_for(kRest);
  EXPECT_TRUE(job.is_in(node));
}

TEST_P(OneSubnet, ANodeWhoseFlapsNeverLetAPacketOutGoesInTheEnd) {
  const Machine node = victim();
  job.stage.population.excuse(node);
  for (int flap = 0; flap < 30; ++flap) {
    job.flap(node, 1ms);
    job.stage.run_for(600ms);
  }
  EXPECT_FALSE(job.is_in(node));
}

TEST_P(OneSubnet, AFlapJustAfterAFirewallHasBarredIpv6EvictsNobody) {
  const Machine node = victim();
  job.stage.daemon(node).side_paths().bar_ipv6();
  job.flap(node);
  job.stage.run_for(kRest);
  EXPECT_EQ(job.stage.version("ocean"), 1);
}

// The pause stands for a firewall that drops the daemon's answers as well as the kernel's.
TEST(SidePaths, AFlapJustAfterAFirewallHasBarredTheSidePathsEvictsNobody) {
  Stage stage({.nodes = 5, .settings = {.arp_wait = kArpRetry}, .nodes_per_link = 5}, ocean_of(5));
  stage.attach_ranks(5);
  stage.run_for(7s);
  const Machine node = stage.leaves().at(0);
  stage.daemon(node).set_port(Port::kDropping);
  stage.daemon(node).pause();
  stage.cluster.flap(node, 300ms, stage.cluster.all_but({node}), 300ms + kArpRetry);
  stage.run_for(1s);
  stage.daemon(node).resume();
  stage.run_for(3s);
}

TEST_P(OneSubnet, ANodeThatIsLostJustAfterAFlapGoesAfterTheRideThrough) {
  const Machine node = victim();
  job.stage.cluster.flap(node, 1ms, {}, {});
  job.stage.run_for(600ms);
  EXPECT_LT(job.lose(node), kQuickVerdict);
}

TEST_P(OneLink, ANodeThatOnlyItsSidePathsReachGoesAfterTheArpWait) {
  const Machine node = victim();
  job.stage.population.excuse(node);
  job.stage.cluster.flap(node, {}, job.stage.cluster.all_but({node}), 1h);
  const Duration took = job.time_until_out(node);
  EXPECT_GT(took, 500ms + kArpRetry);
  EXPECT_LT(took, kQuickVerdict + kArpRetry + 50ms);
}

TEST(SidePaths, ANodeWithoutIpv6KeepsTheWaitAndNoOtherDoes) {
  SidePathJob job({.nodes = 9, .nodes_per_link = kMaxNodes, .no_link_local_every = 9});
  const ArpWaits waits = job.arp_waits();
  EXPECT_EQ(waits.no_link_local.count(), 1);
  EXPECT_TRUE(waits.no_link_local.test(NodeId(8)));
  EXPECT_TRUE(waits.few_neighbours.empty());
  EXPECT_GT(job.lose(8), 500ms + kArpRetry);
  job.stage.run_for(kRest);
  EXPECT_LT(job.lose(7), kQuickVerdict);
}

TEST(SidePaths, ANodeWithOneNeighbourOnItsLinkKeepsTheWait) {
  SidePathJob job({.nodes = 10, .nodes_per_link = 4});
  EXPECT_EQ(job.arp_waits().few_neighbours.count(), 2);
  EXPECT_TRUE(job.arp_waits().few_neighbours.test(NodeId(9)));
  EXPECT_GT(job.lose(9), 500ms + kArpRetry);
}

TEST(SidePaths, NeighboursWaiveTheWaitWhenTheParentIsOnAnotherLink) {
  SidePathJob job({.nodes = 100, .nodes_per_rack = 4, .nodes_per_link = 4});
  EXPECT_TRUE(job.arp_waits().few_neighbours.empty());
  EXPECT_LT(job.lose(job.stage.leaves().at(50)), kQuickVerdict + 100ms);
}

TEST(SidePaths, ANetworkWithoutArpNeedsNoWait) {
  SidePathJob job({.nodes = 9, .has_arp = false});
  EXPECT_TRUE(job.arp_waits().few_neighbours.empty());
  EXPECT_LT(job.lose(job.stage.leaves().at(0)), kQuickVerdict);
}

TEST(SidePaths, AKernelThatRefusesProbesNeedsNoWait) {
  SidePathJob job({.nodes = 9});
  const Machine node = job.stage.leaves().at(0);
  job.stage.population.excuse(node);
  job.stage.kill_daemon(node);
  EXPECT_LT(job.time_until_out(node), kQuickVerdict);
}

TEST(SidePaths, ARefusalAtTheEndOfAFlapIsNoReasonToWaive) {
  SidePathJob job({.nodes = 9});
  const Machine node = job.stage.leaves().at(0);
  job.stage.cluster.flap(node, 10ms, job.stage.cluster.all_but({node}), kArpRetry);
  job.stage.run_for(900ms);
  job.stage.kill_daemon(node);
  job.stage.run_for(500ms);
  job.stage.daemon(node).start();
  job.stage.run_for(kRest);
  EXPECT_EQ(job.stage.version("ocean"), 1);
}

TEST(SidePaths, ARackThatIsLostAtOnceNeedsNoWaitIfItsLinkHasOtherNodes) {
  SidePathJob job({.nodes = 100, .nodes_per_rack = 8, .nodes_per_link = kMaxNodes});
  for (Machine machine = 40; machine < 48; ++machine) job.stage.power_off(machine);
  EXPECT_LT(job.time_until_out(44), kQuickVerdict + 300ms);
}

// Each verdict keeps the ARP wait, so the next node is silent by then.
TEST(LossesInTurn, OneSetsLossDoesNotWaitForAnothers) {
  Layout layout;
  for (uint32_t set = 0; set < 5; ++set)
    layout.sets.push_back({fmt::format("m{}", set), {{4 * set, 4, 1}}});
  SidePathJob job({.nodes = 20, .nodes_per_rack = 4}, layout);
  const Machines victims = {6, 10, 14, 18};
  for (size_t turn = 0; turn < victims.size(); ++turn) {
    job.stage.cluster.timeline().after(turn * 1200ms,
                                       [&, turn] { job.stage.power_off(victims[turn]); });
  }
  Duration elapsed{};
  for (size_t turn = 0; turn < victims.size(); ++turn) {
    elapsed += job.time_until_out(victims[turn]);
    EXPECT_LT(elapsed - turn * 1200ms, kQuickVerdict + kArpRetry + 100ms) << turn;
  }
}

}  // namespace
}  // namespace pset::sim
