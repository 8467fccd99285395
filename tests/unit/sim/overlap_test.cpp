// Faults that the random runs found to do harm only together, or only in one place in the tree.
#include "stage.hpp"

namespace pset::sim {
namespace {

size_t live_processes(const Stage& stage) { return stage.cluster.sets().processes().size(); }

// Its neighbours answer the coordinator's witnesses, who then think that they see well.
TEST(Overlap, WitnessesThatAreCutOffWithTheCoordinatorEvictNobody) {
  for (Duration lead = 20ms; lead < 500ms; lead += 40ms) {
    Stage stage({.nodes = 11, .settings = {.fanout = 2}}, ocean_of(11));
    stage.attach_ranks(11);
    stage.run_for(6s + lead / 7);
    Machines island = stage.relays();
    island.resize(std::min<size_t>(island.size(), 4));
    island.push_back(stage.coordinator());
    const Machine leaf = stage.leaves().back();
    const Network::CutId first = stage.cluster.isolate({leaf});
    stage.run_for(500ms - lead);
    const Network::CutId second = stage.cluster.isolate(island);
    stage.run_for(lead);
    stage.cluster.mend(first);
    stage.run_for(500ms - lead);
    stage.cluster.mend(second);
    stage.run_for(3s);
    EXPECT_EQ(live_processes(stage), 11);
  }
}

// Four of nine are cut off together, and find the victim silent. Its own cut begins as theirs ends.
// Meanwhile the coordinator is replaced, perhaps by one of the four.
TEST(Overlap, WitnessesThatAreCutOffTogetherEvictNobodyAfterAnElection) {
  for (uint32_t trial = 0; trial < 96; ++trial) {
    Stage stage({.nodes = 9, .settings = {.fanout = trial % 2 == 0 ? 2U : 16U}}, ocean_of(9));
    stage.attach_ranks(9);
    stage.run_for(1s + trial * 17ms % 100ms);
    const Machine coordinator = stage.coordinator();
    const Machine victim = trial % 4 < 2 ? coordinator : stage.leaves().back();
    Machines island = stage.cluster.all_but({coordinator, victim});
    std::rotate(island.begin(), island.begin() + trial / 4 % 6, island.end());
    island.resize(4);
    const Network::CutId first = stage.cluster.isolate(island);
    stage.run_for(110ms);
    if (victim != coordinator) stage.daemon(coordinator).pause();
    stage.run_for(90ms + trial / 24 * 95ms);
    const Network::CutId second = stage.cluster.isolate({victim});
    stage.cluster.mend(first);
    stage.run_for(500ms);
    stage.cluster.mend(second);
    if (victim != coordinator) stage.daemon(coordinator).resume();
    stage.run_for(1s);
    ASSERT_EQ(live_processes(stage), 9);
  }
}

// The coordinator's own probes fail while it is cut off, and a beat from that time can still find a
// quorum afterwards. The child's firewall keeps its kernel from ending the doubt.
TEST(Overlap, ACoordinatorDoesNotAddItsOwnCutToItsChilds) {
  for (Duration lead = 10ms; lead < 200ms; lead += 10ms) {
    Stage stage({.nodes = 9, .settings = {.fanout = 2}}, ocean_of(9));
    stage.attach_ranks(9);
    stage.run_for(1s + lead / 3);
    const Machine child = stage.relays().back();
    stage.daemon(child).set_port(Port::kDropping);
    const Network::CutId first = stage.cluster.isolate({stage.coordinator()});
    stage.run_for(lead);
    const Network::CutId second = stage.cluster.isolate({child});
    stage.cluster.mend(first);
    stage.run_for(500ms);
    stage.cluster.mend(second);
    stage.run_for(1s);
    ASSERT_EQ(live_processes(stage), 9);
  }
}

// The victim is cut off, and rests for the ride-through. The coordinator's last beat still tells of
// the cut, and then it stalls, with `others`. After its rest the victim is frozen for under 5 s.
void rest_during_an_election(Stage& stage, Duration phase, Machine victim, Machines others) {
  stage.attach_ranks(9);
  stage.run_for(1s + phase);
  others.push_back(stage.coordinator());
  const Network::CutId cut = stage.cluster.isolate({victim});
  stage.run_for(500ms);
  stage.cluster.mend(cut);
  stage.run_for(100ms);
  for (const Machine machine : others) stage.daemon(machine).pause();
  stage.run_for(400ms);
  stage.daemon(victim).pause();
  stage.run_for(100ms);
  for (const Machine machine : others) stage.daemon(machine).resume();
  stage.run_for(4700ms);
  stage.daemon(victim).resume();
  stage.run_for(300ms);
  EXPECT_EQ(live_processes(stage), 9);
}

// If the first candidate stalls too, the successor's first beat comes after the rest.
TEST(Overlap, ASuccessorDoesNotAddUpTwoOutagesAroundARest) {
  for (uint32_t trial = 0; trial < 35; ++trial) {
    Stage stage({.nodes = 9}, ocean_of(9));
    const Machines followers = stage.cluster.all_but({stage.coordinator()});
    rest_during_an_election(stage, trial / 7 * 20ms, followers.back(), {followers[trial % 7]});
  }
}

TEST(Overlap, ASuccessorDoesNotHandOnItsOwnLapse) {
  for (uint32_t trial = 0; trial < 40; ++trial) {
    Stage stage({.nodes = 9}, ocean_of(9));
    const Machines followers = stage.cluster.all_but({stage.coordinator()});
    rest_during_an_election(stage, trial / 8 * 20ms, followers[trial % 8], {});
  }
}

// The narrow path stands for the loss of the few pulls that the rests leave time for.
TEST(Overlap, ADaemonsOwnCutsDoNotMakeItStuck) {
  for (Duration phase{}; phase < 100ms; phase += 20ms) {
    Stage stage({.nodes = 5, .settings = {.process_timeout = 1s}}, ocean_of(5));
    stage.attach_ranks(5);
    stage.run_for(1s + phase);
    const Machine victim = stage.leaves().back();
    stage.cluster.network().set_narrow(victim, true);
    ASSERT_EQ(stage.publish(stage.observer(stage.coordinator()), create("ice")).status, PSET_OK);
    stage.run_for(200ms);
    for (const Duration length : {450ms, 350ms, 500ms}) {
      const Network::CutId cut = stage.cluster.isolate({victim});
      stage.run_for(length);
      stage.cluster.mend(cut);
      if (length == 500ms) stage.cluster.network().set_narrow(victim, false);
      stage.run_for(500ms);
    }
    ASSERT_EQ(live_processes(stage), 5);
  }
}

// Random loss can take the few replies of a rest, but not all of its probes. A pause stands for
// that.
TEST(Overlap, RepliesLostBetweenTwoShortCutsEvictNobody) {
  Stage stage({.nodes = 3, .settings = {.process_timeout = 1s}}, ocean_of(3));
  stage.attach_ranks(3);
  stage.run_for(1s);
  stage.population.excuse_all();
  const Machine home = stage.leaves().at(0);
  stage.daemon(home).pause();
  for (const bool cut : {true, false, true}) {
    if (cut) stage.cluster.isolate({home});
    stage.run_for(cut ? 450ms : 500ms);
    stage.cluster.mend_all();
  }
  stage.run_for(500ms);
  stage.daemon(home).resume();
  stage.run_for(1s);
  EXPECT_THAT(stage.members("ocean"), testing::Contains(home + 1));
}

TEST(Overlap, LostPullsAfterARestartAndThenAStallEvictNobody) {
  Stage stage({.nodes = 5, .settings = {.process_timeout = 1s}}, ocean_of(5));
  stage.attach_ranks(5);
  stage.run_for(1s);
  Daemon& daemon = stage.daemon(stage.leaves().at(0));
  daemon.crash(Daemon::Exit::kKilled);
  daemon.start();
  stage.cluster.network().set_narrow(daemon.machine(), true);
  stage.run_for(2s);
  stage.cluster.network().set_narrow(daemon.machine(), false);
  daemon.pause();
  stage.run_for(500ms);
  daemon.resume();
  stage.settle();
  EXPECT_EQ(live_processes(stage), 5);
}

// Behind a firewall the coordinator is pinged by the relay, which must not pass for relaying.
TEST(Overlap, ARelayThatGetsNoEntriesIsReplaced) {
  Stage stage({.nodes = 8, .settings = {.fanout = 4}}, ocean_of(8));
  stage.attach_ranks(8);
  for (Daemon& daemon : stage.cluster.daemons()) daemon.set_port(Port::kDropping);
  Process& tool = stage.observer(stage.coordinator());
  const Machine relay = stage.relays().front();
  stage.population.excuse(relay);
  stage.cluster.network().set_narrow(relay, true);
  ASSERT_EQ(stage.publish(tool, create("ice")).status, PSET_OK);
  stage.run_for(10s);
  EXPECT_EQ(live_processes(stage), 7);
  EXPECT_EQ(stage.daemon(relay).status().children, 0);
  EXPECT_EQ(stage.call(tool, create("land"), 50ms).status, PSET_OK);
}

TEST(Overlap, ANodeThatGetsNoEntriesGoesThoughItsRequestsKeepComing) {
  Stage stage({.nodes = 5}, ocean_of(5));
  const std::vector<Process*> ranks = stage.attach_ranks(5);
  const Machine narrow = stage.leaves().front();
  stage.population.excuse(narrow);
  stage.cluster.network().set_narrow(narrow, true);
  for (int round = 0; round < 16; ++round) {
    stage.start(*ranks[narrow], create(fmt::format("ice{}", round)));
    stage.run_for(500ms);
  }
  EXPECT_EQ(live_processes(stage), 4);
}

TEST(Overlap, ARestartedDaemonIsNotBlamedForTheSlowRoundThatAdmitsIt) {
  Stage stage({.nodes = 3}, ocean_of(3));
  stage.attach_ranks(3);
  const Machine restarted = stage.leaves().front();
  stage.kill_daemon(restarted);
  for (Daemon& daemon : stage.cluster.daemons()) daemon.set_disk_hung(true);
  stage.daemon(restarted).start();
  stage.run_for(8s);
  for (Daemon& daemon : stage.cluster.daemons()) daemon.set_disk_hung(false);
  stage.run_for(1s);
  EXPECT_EQ(live_processes(stage), 3);
}

// In a new term no daemon is sure of its last entry, and a restart needs them all.
TEST(Overlap, ARestartGoesOnThoughALogIsDeletedAtAnyStepOfIt) {
  for (uint32_t step = 0; step < 45; ++step) {
    Stage stage(3);
    stage.population.excuse_all();
    ASSERT_EQ(stage.publish(stage.observer(0), create("ice")).status, PSET_OK);
    for (Daemon& daemon : stage.cluster.daemons()) daemon.crash(Daemon::Exit::kPowerLost);
    for (Daemon& daemon : stage.cluster.daemons()) daemon.start();
    stage.at_step(step / 3, [&] { stage.daemon(step % 3).delete_log(); });
    stage.settle();
  }
}

}  // namespace
}  // namespace pset::sim
