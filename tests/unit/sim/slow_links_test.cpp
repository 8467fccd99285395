// Entries that take longer to send, or to plan, than the election timeout.
#include "base/arp.hpp"
#include "stage.hpp"

namespace pset::sim {
namespace {

// About 70 bytes of the entry for each.
PublishCall many_sets(const std::string& prefix, int count) {
  Publish publish;
  for (int number = 0; number < count; ++number) {
    publish.edits.push_back({.set = {fmt::format("{}-{:030}", prefix, number)}});
  }
  return {std::make_shared<Submission>(std::move(publish))};
}

size_t bytes_sent(Stage& stage) {
  size_t bytes = 0;
  for (Daemon& daemon : stage.cluster.daemons()) bytes += daemon.link().bytes();
  return bytes;
}

// Each level of the tree takes over 2 s, and most daemons hear of the entry long before it comes.
TEST(SlowLinks, ALongEntryDeposesNobodyAndIsNotSentOverAndOver) {
  constexpr uint32_t kNodes = 60;
  Stage stage({.nodes = kNodes, .settings = {.fanout = 4}}, ocean_of(kNodes));
  stage.attach_ranks(kNodes);
  Process& author = stage.observer(stage.coordinator());
  const Term term = stage.daemon(0).status().term;
  for (Daemon& daemon : stage.cluster.daemons()) daemon.link().set_rate(30'000);

  const Pending pending = stage.start(author, many_sets("s", 300));
  ASSERT_TRUE(stage.eventually([&] { return pending->has_value(); }, 60s));
  EXPECT_EQ(stage.finish(pending).status, PSET_OK);
  const Index index = stage.cluster.ledger().last();
  stage.run_for(20s);
  stage.settle();
  EXPECT_EQ(stage.daemon(0).status().term, term);
  EXPECT_EQ(stage.version("ocean"), 1);
  const size_t entry_bytes = stage.daemon(0).node().entry(index).value()->batch.size();
  EXPECT_LT(bytes_sent(stage), 2 * kNodes * entry_bytes);
}

TEST(SlowLinks, JoinersGetASnapshotWhosePartsEachTakeSeconds) {
  Stage stage({.nodes = 3,
               .compaction = {.period_bytes = 200, .snapshot_share = SIZE_MAX, .part_bytes = 4000}},
              ocean_of(1));
  Process& author = stage.observer(0);
  for (const char* prefix : {"a", "b", "c"}) {
    ASSERT_EQ(stage.publish(author, many_sets(prefix, 100)).status, PSET_OK);
    stage.run_for(2s);
  }
  ASSERT_GT(stage.daemon(0).disk().state().base, Index());
  for (Daemon& daemon : stage.cluster.daemons()) daemon.link().set_rate(10'000);
  for (int joiners = 0; joiners < 12; ++joiners) stage.cluster.add_machine().start();
  EXPECT_TRUE(stage.eventually([&] { return stage.cluster.voters().size() == 15; }, 120s));
}

void restart_behind_a_slow_snapshot(bool emptied, bool survives = true) {
  Stage stage({.nodes = 3,
               .compaction = {.period_bytes = 200, .snapshot_share = SIZE_MAX, .part_bytes = 4000}},
              ocean_of(3));
  const std::vector<Process*> ranks = stage.attach_ranks(3);
  const Machine home = stage.leaves().at(0);
  const size_t records = emptied ? 0 : stage.daemon(home).disk().records();
  for (int number = 0; number < 200; ++number) {
    ASSERT_EQ(stage.publish(*ranks[home], create(fmt::format("s{:040}", number))).status, PSET_OK);
  }
  stage.run_for(2s);
  stage.population.excuse_all();
  for (Daemon& daemon : stage.cluster.daemons()) daemon.link().set_rate(1000);
  stage.kill_daemon(home);
  if (!survives) ranks[home]->program().kill();
  stage.daemon(home).disk().roll_back(records);
  stage.daemon(home).start();
  if (!survives) {
    stage.run_for(7s);
    ASSERT_EQ(stage.daemon(home).status().last, Index());
    EXPECT_THAT(stage.members("ocean"), testing::Not(testing::Contains(home + 1)));
    return;
  }
  stage.run_for(15s);
  EXPECT_THAT(stage.members("ocean"), testing::Contains(home + 1));
  EXPECT_TRUE(stage.eventually([&] { return stage.daemon(home).status().good_standing; }, 120s));
  EXPECT_THAT(stage.members("ocean"), testing::Contains(home + 1));
}

TEST(SlowLinks, AnEmptiedDaemonKeepsItsProcessWhileItsSnapshotComes) {
  restart_behind_a_slow_snapshot(true);
}

TEST(SlowLinks, ADaemonWithAnOldDiskKeepsItsProcessWhileItsSnapshotComes) {
  restart_behind_a_slow_snapshot(false);
}

TEST(SlowLinks, ADeadProcessDoesNotWaitForTheSnapshot) {
  restart_behind_a_slow_snapshot(true, false);
}

TEST(OpenFaults, DISABLED_ADeadProcessBesideALiveOneDoesNotWaitForTheSnapshot) {
  Stage stage({.nodes = 3, .compaction = {.period_bytes = 200, .snapshot_share = SIZE_MAX}},
              ocean_of(6));
  const std::vector<Process*> ranks = stage.attach_ranks(6);
  const Machine home = stage.leaves().at(0);
  for (const char* prefix : {"a", "b", "c"}) {
    ASSERT_EQ(stage.publish(*ranks[home], many_sets(prefix, 100)).status, PSET_OK);
    stage.run_for(2s);
  }
  stage.population.excuse_all();
  for (Daemon& daemon : stage.cluster.daemons()) daemon.link().set_rate(1000);
  stage.kill_daemon(home);
  ranks[home]->program().kill();
  stage.daemon(home).disk().roll_back(0);
  stage.daemon(home).start();
  stage.run_for(10s);
  EXPECT_THAT(stage.members("ocean"), testing::Not(testing::Contains(home + 1)));
}

void lose_a_process_behind_a_long_log(uint32_t count) {
  Stage stage({.nodes = 3}, ocean_of(count));
  const std::vector<Process*> ranks = stage.attach_ranks(count);
  const Machine home = stage.leaves().at(0);
  stage.run_for(2s);
  const size_t records = stage.daemon(home).disk().records();
  for (int number = 0; number < 600; ++number) {
    ASSERT_EQ(stage.publish(*ranks[home], create(fmt::format("s{:040}", number))).status, PSET_OK);
  }
  stage.run_for(2s);
  stage.population.excuse_all();
  for (Daemon& daemon : stage.cluster.daemons()) daemon.link().set_rate(2000);
  stage.kill_daemon(home);
  ranks[home]->program().pause();  // without its tether, a dead one looks the same
  stage.daemon(home).disk().roll_back(records);
  stage.daemon(home).start();
  stage.run_for(13s);
  ASSERT_FALSE(stage.daemon(home).status().good_standing);
  EXPECT_THAT(stage.members("ocean"), testing::Not(testing::Contains(home + 1)));
  const Directory& directory = stage.daemon((home + 1) % 3).node().directory();
  EXPECT_EQ(directory.processes().departure(ProcessId(home + 1)), Cause::kMissing);
  EXPECT_EQ(directory.live_count(), count - 1);
}

TEST(SlowLinks, AProcessThatNeverComesBackDoesNotWaitForTheRestOfTheLog) {
  lose_a_process_behind_a_long_log(3);
}

TEST(SlowLinks, AProcessThatNeverComesBackGoesThoughItsNeighbourIsBack) {
  lose_a_process_behind_a_long_log(6);
}

TEST(SlowLinks, AHoldKeepsASleeperWhoseDaemonHasYetToFetchIt) {
  Stage stage({.nodes = 3}, ocean_of(3));
  const std::vector<Process*> ranks = stage.attach_ranks(3);
  const Machine home = stage.leaves().at(0);
  stage.run_for(2s);
  const size_t records = stage.daemon(home).disk().records();
  for (int number = 0; number < 200; ++number) {
    ASSERT_EQ(stage.publish(*ranks[home], create(fmt::format("s{:040}", number))).status, PSET_OK);
  }
  Daemon& asked = stage.daemon(stage.coordinator());
  asked.post([&] {
    asked.node().submit(asked.now(),
                        {.id = RequestId(1), .base = asked.node().applied(), .action = Hold{}});
  });
  stage.run_for(2s);
  stage.population.excuse_all();
  ranks[home]->program().pause();
  for (Daemon& daemon : stage.cluster.daemons()) daemon.link().set_rate(2000);
  stage.kill_daemon(home);
  stage.daemon(home).disk().roll_back(records);
  stage.daemon(home).start();
  stage.run_for(7s);
  ASSERT_FALSE(stage.daemon(home).node().directory().held());
  ASSERT_TRUE(stage.eventually([&] { return stage.daemon(home).node().directory().held(); }, 120s));
  stage.run_for(10s);
  EXPECT_THAT(stage.members("ocean"), testing::Contains(home + 1));
}

// Ten entries a second fill part of a daemon's link, which is then cut for a while. Returns how
// many entries the daemon lacks 10 s later.
uint64_t lag_after_an_outage(size_t rate, int sets, Duration outage) {
  Stage stage({.nodes = 5, .settings = {.arp_wait = kArpRetry}}, ocean_of(5));
  stage.attach_ranks(5);
  stage.population.excuse_all();
  Process& author = stage.observer(stage.coordinator());
  const Machine slow = stage.leaves().at(0);
  stage.cluster.network().set_inbound_rate(slow, rate);
  int entries = 0;
  const auto log_for = [&](Duration span) {
    for (; span > 0s; span -= 100ms) {
      stage.start(author, many_sets(fmt::format("{:03}", entries++), sets));
      stage.run_for(100ms);
    }
  };
  const auto lag = [&] {
    return stage.cluster.ledger().last().value - stage.daemon(slow).status().commit.value;
  };
  log_for(2s);
  EXPECT_LE(lag(), 1);
  const Network::CutId cut = stage.cluster.isolate({slow});
  log_for(outage);
  stage.cluster.mend(cut);
  log_for(10s);
  return lag();
}

TEST(SlowLinks, ADaemonCatchesUpOverAHalfFullLink) {
  EXPECT_LE(lag_after_an_outage(200'000, 150, 500ms), 1);
}

TEST(OpenFaults, DISABLED_AShortOutageOfAVerySlowLinkIsMadeUpFor) {
  const uint64_t lag_left = lag_after_an_outage(25'000, 20, 500ms);
  EXPECT_LT(lag_left, 10);
}

TEST(OpenFaults, DISABLED_AnOutageOfANearlyFullLinkIsMadeUpFor) {
  const uint64_t lag_left = lag_after_an_outage(110'000, 150, 3s);
  EXPECT_LT(lag_left, 10);
}

TEST(SlowLinks, ALaggardThatPullsIsSentNoEntryInAWave) {
  Stage stage({.nodes = 3}, ocean_of(1));
  Process& author = stage.observer(stage.coordinator());
  const Machine slow = stage.leaves().at(0);
  stage.kill_daemon(slow);
  ASSERT_EQ(stage.publish(author, many_sets("s", 1000)).status, PSET_OK);
  for (Daemon& daemon : stage.cluster.daemons()) daemon.link().set_rate(10'000);
  stage.daemon(slow).start();
  stage.run_for(1s);
  int pushes = 0;
  stage.cluster.on_send = [&](const Message& message) {
    pushes += std::holds_alternative<Down>(message.body) && topic_of(message);
  };
  ASSERT_EQ(stage.publish(author, create("ice")).status, PSET_OK);
  EXPECT_EQ(pushes, 1);

  stage.run_for(20s);
  pushes = 0;
  ASSERT_EQ(stage.publish(author, create("land")).status, PSET_OK);
  EXPECT_EQ(pushes, 2);
}

// New entries are logged faster than the long ones that it lacks can come.
void fetch_a_backlog_of_long_entries(bool new_ones_are_long) {
  Stage stage({.nodes = 3,
               .settings = {.arp_wait = kArpRetry},
               .compaction = {.period_bytes = size_t{1} << 30}},
              ocean_of(3));
  stage.attach_ranks(3);
  Process& author = stage.observer(stage.coordinator());
  const Machine home = stage.leaves().at(0);
  stage.population.excuse_all();
  stage.kill_daemon(home);
  for (const char* prefix : {"a", "b", "c"})
    ASSERT_EQ(stage.publish(author, many_sets(prefix, 3000)).status, PSET_OK);
  for (Daemon& daemon : stage.cluster.daemons()) daemon.link().set_rate(20'000);
  stage.daemon(home).start();
  for (int turn = 0; turn < 40; ++turn) {
    const std::string name = fmt::format("s{}", turn);
    stage.start(author, new_ones_are_long ? many_sets(name, 1500) : create(name));
    stage.run_for(1s);
  }
  ASSERT_TRUE(stage.eventually(
      [&] { return stage.daemon(home).status().commit == stage.cluster.ledger().last(); }, 120s));
  EXPECT_THAT(stage.members("ocean"), testing::Contains(home + 1));
}

TEST(SlowLinks, ADaemonKeepsItsProcessWhileABacklogOfLongEntriesComes) {
  fetch_a_backlog_of_long_entries(false);
}

TEST(SlowLinks, ABacklogThatGrowsCostsNoProcess) { fetch_a_backlog_of_long_entries(true); }

// Until the queue first delivers, the next test's run looks just the same.
TEST(SlowLinks, ANodeWhoseWayInHasAQueueOfSecondsKeepsItsProcess) {
  Stage stage({.nodes = 7, .settings = {.arp_wait = kArpRetry}}, ocean_of(7));
  stage.attach_ranks(7);
  stage.run_for(3s);
  stage.cluster.network().set_queue(stage.leaves().at(0), /*inbound=*/true, 3s);
  stage.run_for(4s);
  stage.cluster.mend_all();
  stage.run_for(10s);
  EXPECT_EQ(stage.version("ocean"), 1);
}

TEST(OpenFaults, DISABLED_ANodeThatCannotHearIsOutAsSoonAsASilentOne) {
  Stage stage({.nodes = 7, .settings = {.arp_wait = kArpRetry}}, ocean_of(7));
  stage.attach_ranks(7);
  stage.run_for(3s);
  stage.population.excuse_all();
  const Machine deaf = stage.leaves().at(0);
  stage.cluster.cut(stage.cluster.all_but({deaf}), {deaf}, /*both_ways=*/false);
  stage.run_for(3s);
  EXPECT_EQ(stage.version("ocean"), 2);
}

TEST(Overruns, ASuccessorIsGivenTheTimeThatTheWorkTookItsPredecessor) {
  Stage stage(5);
  const auto work = [&] {
    Daemon& planner = stage.daemon(stage.coordinator());
    planner.pause();
    stage.run_for(1500ms);
    planner.node().overran(1500ms);
    planner.resume();
    stage.run_for(300ms);
    return stage.coordinator() == planner.machine();
  };
  EXPECT_FALSE(work());
  EXPECT_TRUE(work());

  const Machine dead = stage.coordinator();
  stage.power_off(dead);
  EXPECT_TRUE(stage.eventually([&] { return stage.cluster.coordinator().has_value(); }, 400ms));
}

}  // namespace
}  // namespace pset::sim
