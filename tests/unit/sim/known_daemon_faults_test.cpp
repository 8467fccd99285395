// Faults that have broken other systems' agreement, trees and disks.
#include "stage.hpp"

namespace pset::sim {
namespace {

using ::testing::AnyOf;

const Shape kDeepTree{.nodes = 40, .settings = {.fanout = 3}};

enum class Victim : uint8_t { kLeaf, kRelay, kCoordinator };

void kill_one(Stage& stage, Victim victim, Machine spared) {
  Machines choice = victim == Victim::kLeaf ? stage.leaves() : stage.relays();
  if (const auto coordinator = stage.cluster.coordinator(); victim == Victim::kCoordinator) {
    if (coordinator) choice = {*coordinator};
  }
  std::erase(choice, spared);
  if (!choice.empty()) stage.power_off(choice.front());
}

TEST(KnownDaemonFaults, TwoDeathsAtAnyStepOfARoundGiveOneDecision) {
  constexpr uint32_t kNodes = 9;
  for (const Victim victim : {Victim::kLeaf, Victim::kRelay, Victim::kCoordinator}) {
    // Each daemon writes, syncs and applies.
    for (uint32_t step = 0; step < 3 * kNodes; ++step) {
      SCOPED_TRACE(fmt::format("victim {}, step {}", static_cast<int>(victim), step));
      Stage stage({.nodes = kNodes, .settings = {.fanout = 2}}, ocean_of(1));
      const Machine home = stage.leaves().back();
      Process& tool = stage.observer(home);
      const Index before = stage.cluster.ledger().last();
      stage.at_step(step, [&] {
        kill_one(stage, victim, home);
        stage.cluster.timeline().after(120ms, [&] { kill_one(stage, Victim::kRelay, home); });
      });
      ASSERT_EQ(stage.publish(tool, create("ice")).status, PSET_OK);
      stage.run_for(2s);
      EXPECT_EQ(stage.version("ice"), 1);
      EXPECT_LE(stage.cluster.ledger().last().value - before.value,
                victim == Victim::kCoordinator ? 3 : 1);
    }
  }
}

TEST(KnownDaemonFaults, OrphansLearnADecisionWithNoFurtherWrite) {
  Stage stage(kDeepTree, ocean_of(1));
  const Machines relays = stage.relays();
  const Machines orphans = stage.leaves();
  ASSERT_GT(relays.size(), stage.daemon(stage.coordinator()).status().children);
  stage.start(stage.observer(stage.coordinator()), create("ice"));
  ASSERT_TRUE(
      stage.cluster.timeline().run_until([&] { return stage.version("ice") == 1; }, 1s, 5us));
  for (const Machine relay : relays) stage.power_off(relay);

  const Index decided = stage.cluster.ledger().last();
  const auto knows = [&](Machine orphan) {
    return stage.daemon(orphan).node().applied() == decided;
  };
  ASSERT_FALSE(std::ranges::all_of(orphans, knows));
  EXPECT_TRUE(stage.eventually([&] { return std::ranges::all_of(orphans, knows); }, 1s));
  EXPECT_EQ(stage.cluster.ledger().last(), decided);
}

TEST(KnownDaemonFaults, AWokenCoordinatorGivesTheCurrentViewOrRefuses) {
  Stage stage(5);
  const Machine sleeper = stage.coordinator();
  Process& reader = stage.observer(sleeper);
  Process& writer = stage.observer(stage.leaves().front());
  stage.start(reader, LatestCall{});
  stage.run_for(100us);
  stage.daemon(sleeper).pause();
  ASSERT_EQ(stage.publish(writer, create("ice")).status, PSET_OK);
  ASSERT_EQ(stage.publish(writer, create("land")).status, PSET_OK);
  stage.run_for(30s);

  const Pending latest = stage.start(reader, LatestCall{});
  stage.run_for(1ms);
  stage.daemon(sleeper).resume();
  const Answer answer = stage.finish(latest);
  EXPECT_TRUE(answer.status == PSET_NO_QUORUM || (answer.view && answer.view->find("land")));
}

TEST(KnownDaemonFaults, AQuietHealWakesThoseWhoWait) {
  Stage stage(5);
  const Machine cut_off = stage.leaves().front();
  Process& waiter = stage.observer(cut_off);
  Process& writer = stage.observer(stage.coordinator());
  const Pending wait = stage.start(waiter, WaitCall{});
  stage.cluster.isolate({cut_off});
  for (int set = 0; set < 300; ++set) {
    ASSERT_EQ(stage.publish(writer, create(fmt::format("s{}", set))).status, PSET_OK);
  }
  stage.run_for(60s);
  ASSERT_FALSE(wait->has_value());
  stage.cluster.mend_all();
  EXPECT_TRUE(stage.eventually([&] { return wait->has_value(); }, 2s));
  EXPECT_EQ(stage.finish(wait).status, PSET_OK);
}

TEST(KnownDaemonFaults, AProcessNeverGoesBackWithItsDaemonsDisk) {
  Stage stage({.nodes = 3}, ocean_of(3));
  const auto ranks = stage.attach_ranks(4);
  const size_t old_copy = stage.daemon(1).disk().records();
  ranks[2]->program().kill();
  stage.settle();
  ASSERT_EQ(stage.call(*ranks[1], LatestCall{}).view->last_version("ocean"), Version(2));

  stage.population.excuse(1);
  stage.cluster.isolate({1});
  stage.kill_daemon(1);
  stage.daemon(1).disk().roll_back(old_copy);
  stage.daemon(1).start();
  EXPECT_EQ(stage.call(*ranks[1], LookupCall{{"ocean", Version(1)}}).status, PSET_SUPERSEDED);
  EXPECT_THAT(stage.call(*ranks[1], LatestCall{}).status, AnyOf(PSET_NO_QUORUM, PSET_UNREACHABLE));
  stage.cluster.mend_all();
  stage.settle();
  EXPECT_GE(stage.call(*ranks[1], LatestCall{}).view->last_version("ocean"), Version(2));
}

TEST(KnownDaemonFaults, APowerCutAtAnyStepLosesNoCommitAndReusesNoNumber) {
  constexpr uint32_t kNodes = 5;
  for (uint32_t step = 0; step < 3 * kNodes; ++step) {
    SCOPED_TRACE(step);
    Stage stage(kNodes);
    stage.at_step(step, [&] {
      for (Machine machine = 0; machine < kNodes; ++machine) stage.power_off(machine);
    });
    stage.start(stage.observer(1), create("ice"));
    ASSERT_TRUE(stage.eventually([&] { return !stage.daemon(0).running(); }));
    const bool was_shown = stage.version("ice") == 1;
    stage.restart_all_daemons();

    const pset_status again = stage.publish(stage.observer(2), create("ice")).status;
    EXPECT_THAT(again, AnyOf(PSET_CONFLICT, was_shown ? PSET_CONFLICT : PSET_OK));
    EXPECT_EQ(stage.version("ice"), 1);
  }
}

TEST(KnownDaemonFaults, AWipedVoterAndOneThatMissedACommitAreNoQuorum) {
  Stage stage(3);
  const Machine a = stage.coordinator();
  const Machine b = stage.leaves()[0];
  const Machine c = stage.leaves()[1];
  Process& at_c = stage.observer(c);
  stage.cluster.isolate({c});
  ASSERT_EQ(stage.publish(stage.observer(a), create("ice")).status, PSET_OK);

  stage.kill_daemon(b);
  stage.daemon(b).disk().roll_back(0);
  stage.cluster.mend_all();
  stage.cluster.isolate({a});
  stage.daemon(b).start();
  EXPECT_THAT(stage.publish(at_c, create("ice")).status, AnyOf(PSET_NO_QUORUM, PSET_UNKNOWN));
  stage.cluster.mend_all();
  stage.settle();
  EXPECT_EQ(stage.publish(at_c, create("ice")).status, PSET_CONFLICT);
}

TEST(KnownDaemonFaults, AFailedWriteIsNotAcknowledged) {
  Stage stage(2);
  const Machine follower = stage.leaves().front();
  Process& tool = stage.observer(stage.coordinator());
  const PublishCall ice = create("ice");
  stage.daemon(follower).set_disk_full(true);
  EXPECT_NE(stage.call(tool, ice, 3s).status, PSET_OK);
  EXPECT_EQ(stage.version("ice"), 0);
  stage.daemon(follower).set_disk_full(false);
  EXPECT_EQ(stage.publish(tool, ice).status, PSET_OK);
}

TEST(KnownDaemonFaults, AStormDuringAnElectionStaysBoundedAndEvictsNobodyHealthy) {
  constexpr uint32_t kNodes = 200;
  Stage stage({.nodes = kNodes, .settings = {.fanout = 4}}, ocean_of(kNodes));
  const auto ranks = stage.attach_ranks(kNodes);
  const Machine lost = stage.coordinator();
  std::vector<uint64_t> before;
  for (const Daemon& daemon : stage.cluster.daemons()) before.push_back(daemon.messages());
  std::vector<Pending> asks;
  for (Process* rank : ranks) {
    if (rank->program().machine() != lost) asks.push_back(stage.start(*rank, LatestCall{}));
  }
  stage.run_for(100us);
  stage.power_off(lost);

  for (const Pending& ask : asks) EXPECT_EQ(stage.finish(ask).status, PSET_OK);
  for (const Daemon& daemon : stage.cluster.daemons()) {
    EXPECT_LT(daemon.messages() - before[daemon.machine()], kNodes) << daemon.name();
  }
  stage.run_for(5s);
  EXPECT_EQ(stage.cluster.sets().processes().size(), kNodes - 1);
}

TEST(KnownDaemonFaults, ChildrenFollowARelayThatRestartsAtOnce) {
  Stage stage(kDeepTree, ocean_of(kDeepTree.nodes));
  const auto ranks = stage.attach_ranks(kDeepTree.nodes);
  const Machine relay = stage.relays().front();
  stage.daemon(relay).crash(Daemon::Exit::kPowerLost);
  stage.daemon(relay).start();
  for (Process* rank : ranks) EXPECT_EQ(stage.call(*rank, LatestCall{}).status, PSET_OK);
  stage.run_for(10s);
  EXPECT_EQ(stage.version("ocean"), 1);
}

TEST(KnownDaemonFaults, AFrozenDaemonIsNamedAndHoldsUpNeitherAPublishNorTheEnd) {
  Stage stage({.nodes = 9, .settings = {.fanout = 2}}, ocean_of(1));
  const Machine frozen = stage.relays().front();
  const Machine home = stage.leaves().front();
  Process& tool = stage.observer(home);
  stage.daemon(frozen).pause();
  EXPECT_EQ(stage.publish(tool, create("ice")).status, PSET_OK);
  stage.run_for(1s);
  Bitmap straggler;
  straggler.set(NodeId(frozen));
  EXPECT_EQ(stage.daemon(home).status().late, straggler);

  EXPECT_EQ(stage.call(tool, EndCall{}).status, PSET_OK);
  const Machines awake = stage.cluster.select(&Daemon::awake);
  const auto knows = [&](Machine machine) {
    return stage.daemon(machine).node().directory().ended().has_value();
  };
  EXPECT_TRUE(stage.eventually([&] { return std::ranges::all_of(awake, knows); }, 1s));
  // They stay for a while, in case it wakes.
  EXPECT_TRUE(stage.eventually([&] { return stage.cluster.select(&Daemon::awake).empty(); }, 16s));
}

TEST(KnownDaemonFaults, ADaemonStarvedByItsNodesLaunchLosesNoProcess) {
  Stage stage({.nodes = 5}, ocean_of(2));
  const Machine starved = stage.leaves().front();
  stage.attach(starved, 0);
  stage.daemon(starved).pause();
  stage.run_for(Settings().process_timeout);
  stage.daemon(starved).resume();
  stage.attach(starved, 1);
  stage.settle();
  EXPECT_THAT(stage.members("ocean"), testing::ElementsAre(1, 2));
}

TEST(KnownDaemonFaults, ANodeThatDiesInItsLaunchIsEvictedWhenTheOthersHaveCome) {
  Stage stage({.nodes = 5}, ocean_of(2));
  const Machines leaves = stage.leaves();
  stage.attach(leaves[0], 0);
  stage.attach(leaves[1], 0, PSET_ROLE_SPARE);
  stage.population.excuse(leaves[0]);
  stage.power_off(leaves[0]);
  stage.run_for(2s);
  stage.attach(leaves[1], 1);
  stage.run_for(100ms);
  EXPECT_THAT(stage.members("ocean"), testing::ElementsAre(3, 2));
}

TEST(KnownDaemonFaults, ANodeThatDiesInItsLaunchIsEvictedThoughARankStaysVacant) {
  Stage stage({.nodes = 5}, ocean_of(2));
  const Machines leaves = stage.leaves();
  stage.attach(leaves[1], 0).program().kill();
  stage.attach(leaves[0], 1);
  stage.power_off(leaves[0]);
  stage.run_for(700ms);
  EXPECT_THAT(stage.members("ocean"), testing::ElementsAre(PSET_VACANT, PSET_VACANT));
}

TEST(KnownDaemonFaults, ElectionsAndLaunchesElsewhereDoNotSpareADeadNode) {
  constexpr uint32_t kRanks = 16;
  Stage stage({.nodes = 5}, ocean_of(kRanks));
  const Machine dead = stage.coordinator();
  const Machine busy = stage.leaves().front();
  stage.attach(dead, kRanks - 1);
  for (uint32_t rank = 0; rank < kRanks - 1; ++rank) stage.attach(busy, rank).program().kill();
  stage.run_for(60s);

  stage.attach(busy, 0, PSET_ROLE_SPARE);
  stage.power_off(dead);
  stage.run_for(2s);
  EXPECT_EQ(stage.members("ocean").back(), PSET_VACANT);
  for (int election = 0; election < 10; ++election) {
    stage.attach(busy, 0, PSET_ROLE_SPARE);
    const Machine leader = stage.coordinator();
    stage.kill_daemon(leader);
    stage.daemon(leader).start();
    stage.run_for(5s);
  }
  EXPECT_EQ(stage.members("ocean").back(), PSET_VACANT);
}

TEST(KnownDaemonFaults, TheLastDaemonOfABlockOfSeatsKeepsItsProcess) {
  for (Machine survivor = 16; survivor < 32; ++survivor) {
    SCOPED_TRACE(survivor);
    Stage stage({.nodes = 48, .nodes_per_rack = 16}, ocean_of(1));
    Process& process = stage.attach(survivor, 0);
    for (Machine machine = 16; machine < 32; ++machine) {
      if (machine != survivor) stage.power_off(machine);
    }
    EXPECT_EQ(stage.call(process, LatestCall{}).status, PSET_OK);
    stage.run_for(3s);
    EXPECT_THAT(stage.members("ocean"), testing::ElementsAre(1));
  }
}

TEST(KnownDaemonFaults, OnlyAMajorityOfTheCommittedRosterActsInARosterChange) {
  Stage stage(5);
  const Machine leader = stage.coordinator();
  const Machines others = stage.leaves();
  const Machines two{others[2], others[3]};
  std::vector<Process*> tools;
  for (Machine machine = 0; machine < 5; ++machine) tools.push_back(&stage.observer(machine));
  stage.cluster.isolate(two);
  stage.run_for(2s);
  // Two of the three would be a majority of the new roster, but are none of the old.
  stage.cluster.retire(leader, two);
  stage.at_step(0, [&] { stage.cluster.isolate({others[1]}); });
  stage.run_for(10ms);
  ASSERT_GT(stage.daemon(leader).status().last, stage.cluster.ledger().last());

  for (Process* tool : tools) EXPECT_NE(stage.call(*tool, LatestCall{}).status, PSET_OK);
  EXPECT_NE(stage.publish(*tools[leader], create("ice")).status, PSET_OK);
  EXPECT_EQ(stage.cluster.voters().size(), 5);
  stage.cluster.mend_all();
  stage.settle();
}

}  // namespace
}  // namespace pset::sim
