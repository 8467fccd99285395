// When a node has its lease, and how long the others wait for it. LeaseCheck is on throughout.
#include "base/arp.hpp"
#include "node/lease_lengths.hpp"
#include "stage.hpp"

namespace pset::sim {
namespace {

const Duration kShort = short_lease(Settings());

// Five ranks have met, one on each node. The parameter is how far into a beat the fault comes.
class Leases : public testing::TestWithParam<int> {
 protected:
  Leases() {
    std::vector<Pending> meetings;
    meetings.reserve(ranks.size());
    for (Process* rank : ranks) meetings.push_back(stage.start(*rank, RebuildCall{"ocean"}));
    for (const Pending& meeting : meetings) EXPECT_EQ(stage.finish(meeting).status, PSET_OK);
    stage.run_for(3s + GetParam() * 1ms);
  }

  Lease lease(Machine machine) { return stage.daemon(machine).node().lease(); }
  Duration left(Machine machine) { return lease(machine).until - stage.daemon(machine).now(); }
  Duration wait(Machine machine) {
    return std::max(lease(machine).clear_at - stage.daemon(machine).now(), Duration());
  }

  void await_version(Machine machine, uint64_t version) {
    ASSERT_TRUE(stage.eventually([&] {
      return stage.daemon(machine).node().directory().view().last_version("ocean").value >= version;
    }));
  }
  void declare_dead(Machine machine) {
    const uint64_t version = stage.version("ocean");
    stage.population.excuse(machine);
    stage.staff.submit(other, DeclareDead{Drain{NodeId(machine)}.nodes()});
    await_version(other, version + 1);
  }
  Machine peer() { return stage.cluster.all_but({chief, victim, other}).at(0); }
  void hold() {
    stage.staff.submit(other, Hold{true});
    ASSERT_TRUE(stage.eventually([&] { return stage.cluster.held(); }));
  }
  void expect_leases_for(Duration span, const Machines& machines) {
    for (Duration passed{}; passed < span; passed += 5ms) {
      stage.run_for(5ms);
      for (const Machine machine : machines) ASSERT_GT(left(machine), 0s) << "n" << machine;
    }
  }

  Stage stage{{.nodes = 5}, ocean_of(5)};
  std::vector<Process*> ranks = stage.attach_ranks(5);
  Machines all = stage.cluster.all_but({});
  Machine chief = stage.coordinator();
  Machine victim = stage.leaves().at(0);
  Machine other = stage.leaves().at(1);
};
INSTANTIATE_TEST_SUITE_P(Phases, Leases, testing::Values(0, 35, 70));

TEST_P(Leases, LastThroughABriefCut) {
  for (const Machine machine : {victim, chief}) {
    const Network::CutId cut = stage.cluster.isolate({machine});
    expect_leases_for(300ms, all);
    stage.cluster.mend(cut);
    expect_leases_for(3s, all);
  }
}

TEST_P(Leases, ACutWithinTheRideThroughEndsOnlyItsOwnNodesAndOnlyWhileItLasts) {
  for (const Machine machine : {victim, chief}) {
    const Network::CutId cut = stage.cluster.isolate({machine});
    expect_leases_for(500ms, stage.cluster.all_but({machine}));
    stage.cluster.mend(cut);
    expect_leases_for(100ms, stage.cluster.all_but({machine}));
    expect_leases_for(3s, all);
  }
  EXPECT_EQ(stage.version("ocean"), 1U);
}

TEST_P(Leases, LastThroughACoordinatorsStallAndAnElectionOnSlowDisks) {
  for (const Machine machine : all) stage.daemon(machine).set_sync_time(150ms);
  stage.daemon(chief).pause();
  expect_leases_for(3s, stage.cluster.all_but({chief}));
}

TEST_P(Leases, EndSoonOnANodeThatReachesNobody) {
  hold();
  stage.cluster.isolate({victim});
  stage.run_for(kShort);
  EXPECT_LE(left(victim), 0s);
}

TEST_P(Leases, LastThroughAnElectionOnSlowDisks) {
  for (const Machine machine : all) stage.daemon(machine).set_sync_time(150ms);
  stage.power_off(chief);
  expect_leases_for(3s, stage.cluster.all_but({chief}));
}

TEST_P(Leases, EndOnANodeThatHearsButIsNotHeardAndComeBackWithItsReplies) {
  hold();
  const Network::CutId cut = stage.cluster.cut({victim}, stage.cluster.all_but({victim}), false);
  stage.run_for(Settings().lease());
  EXPECT_LE(left(victim), 0s);
  stage.cluster.mend(cut);
  EXPECT_TRUE(stage.eventually([&] { return left(victim) > kShort - 200ms; }));
}

TEST_P(Leases, EndOnTheCoordinatorsSideOfACut) {
  hold();
  stage.cluster.isolate({chief, victim});
  stage.run_for(Settings().lease());
  EXPECT_LE(std::max(left(chief), left(victim)), 0s);
}

TEST_P(Leases, LastOnANodeWhoseRepliesComeSeveralBeatsLate) {
  hold();
  stage.cluster.network().set_queue(victim, true, 200ms);
  expect_leases_for(2s, all);
  stage.cluster.network().set_queue(victim, true, 400ms);
  expect_leases_for(1s, stage.cluster.all_but({victim}));  // its first ask comes back too late
  expect_leases_for(5s, all);
}

TEST_P(Leases, GoToADaemonThatHasRestartedOnAFullDisk) {
  stage.kill_daemon(victim);
  stage.daemon(victim).set_disk_full(true);
  stage.daemon(victim).start();
  stage.run_for(1s);
  expect_leases_for(5s, all);
}

TEST_P(Leases, TheWaitForASilentNodeCountsFromItsLastReply) {
  const Time struck = stage.daemon(other).now();
  stage.power_off(victim);
  await_version(other, 2);
  EXPECT_GT(lease(other).clear_at - struck, kShort + 150ms);
  EXPECT_LT(lease(other).clear_at - struck, kShort + 300ms);
}

TEST_P(Leases, APeerThatIsCutOffWithAnOustedNodeIsWaitedForToo) {
  hold();
  stage.cluster.isolate({victim, peer()});
  declare_dead(victim);
  expect_leases_for(1100ms, {victim});
  EXPECT_GE(wait(other), left(victim) + LeaseCheck::kGap);
}

// The peer hears the job throughout, and has extended the lease before it learns of the entry.
TEST_P(Leases, AnExtensionIsWaitedForEvenIfItsDaemonRestarts) {
  const Machine giver = peer();
  hold();
  stage.cluster.cut({victim}, stage.cluster.all_but({victim, giver}));
  const Network::CutId cut = stage.cluster.isolate({victim, giver});
  stage.run_for(550ms);
  ASSERT_GT(left(victim), 200ms);
  stage.cluster.isolate({victim});
  stage.cluster.mend(cut);
  if (GetParam() > 0) {
    stage.kill_daemon(giver);
    stage.daemon(giver).start();
  }
  declare_dead(victim);
  ASSERT_TRUE(stage.eventually([&] { return wait(other) == 0s; }));
  EXPECT_LE(left(victim), -LeaseCheck::kGap);
}

TEST_P(Leases, ANodeThatIsDeclaredDeadWhileItIsHeardIsWaitedForInFull) {
  declare_dead(victim);
  EXPECT_GE(wait(other), left(victim) + LeaseCheck::kGap);
}

TEST_P(Leases, NeitherAnotherChangeNorAnElectionMovesTheWait) {
  stage.daemon(peer()).pause();  // or the wait would be over before the election
  declare_dead(victim);
  stage.run_for(200ms);
  const Time clear_at = lease(other).clear_at;
  stage.publish(*ranks[other], create("ice"));
  stage.kill_daemon(chief);
  stage.daemon(chief).start();
  stage.publish(*ranks[other], create("land"));
  stage.run_for(200ms);
  EXPECT_GT(wait(other), 0s);
  EXPECT_LT(abs(lease(other).clear_at - clear_at), 1ms);
}

TEST_P(Leases, ADaemonThatReplaysAnOldRepairDoesNotWaitAgain) {
  declare_dead(victim);
  stage.run_for(2s);
  stage.kill_daemon(other);
  stage.daemon(other).start();
  ASSERT_TRUE(stage.eventually([&] { return left(other) > 0s; }));
  EXPECT_EQ(wait(other), 0s);
}

TEST_P(Leases, ATotalRestartForgetsNoWait) {
  declare_dead(victim);
  stage.run_for(200ms);
  const Time clear_at = lease(other).clear_at;
  stage.restart_all_daemons();
  await_version(other, 2);
  EXPECT_GE(stage.daemon(other).now() + wait(other), clear_at);
}

TEST_P(Leases, ASurrenderEndsTheWaitOnlyForItsOwnNodeAndEntries) {
  Process& launcher = stage.observer(victim);
  const Index before = lease(other).index;
  declare_dead(victim);
  const Index through = lease(other).index;
  const auto wait_after = [&](Process& process, Surrender surrender) {
    EXPECT_EQ(stage.call(process, SurrenderCall{surrender}).status, PSET_OK);
    stage.run_for(10ms);
    return wait(other);
  };
  EXPECT_GT(wait_after(*ranks[other], {before, through, NodeId(victim)}), 1s);
  EXPECT_GT(wait_after(launcher, {Index(), before}), 1s);
  EXPECT_GT(wait_after(launcher, {through, through.next()}), 1s);
  EXPECT_EQ(wait_after(launcher, {before, through}), 0s);
}

// The ranks are stopped for as long as their nodes have no lease, as by a launcher.
TEST(LeaseInAnOutage, RanksThatItsEndHasStoppedAreNotTakenForFrozen) {
  Stage stage({.nodes = 5, .settings = {.process_timeout = 1s, .arp_wait = kArpRetry}},
              ocean_of(5));
  const std::vector<Process*> ranks = stage.attach_ranks(5);
  stage.run_for(3s);
  const auto run_under_leases = [&](Duration span) {
    for (Duration passed{}; passed < span; passed += 5ms) {
      stage.run_for(5ms);
      for (Machine machine = 0; machine < ranks.size(); ++machine) {
        const Daemon& daemon = stage.daemon(machine);
        Program& program = ranks[machine]->program();
        const bool has_lease = daemon.now() < daemon.node().lease().until;
        if (has_lease && !program.awake()) program.resume();
        if (!has_lease && program.awake()) program.pause();
      }
    }
  };
  for (const Machine machine : stage.cluster.all_but({})) stage.cluster.isolate({machine});
  run_under_leases(6s);
  stage.cluster.mend_all();
  run_under_leases(5s);
  EXPECT_EQ(stage.version("ocean"), 1U);
}

}  // namespace
}  // namespace pset::sim
