// When pset_check tells of an outage, and when it must not.
#include "base/arp.hpp"
#include "stage.hpp"

namespace pset::sim {
namespace {

const SetName kOcean{"ocean", Version(1)};

// The hold keeps every process in the job. The parameter is how far into a beat the fault comes.
class Touch : public testing::TestWithParam<int> {
 protected:
  Touch() {
    stage.staff.submit(0, Hold{true});
    EXPECT_TRUE(stage.eventually([&] { return stage.cluster.held(); }));
    stage.settle();
    stage.run_for(GetParam() * 1ms);
  }

  void stall(const Machines& machines, Duration length) {
    for (const Machine machine : machines) stage.daemon(machine).pause();
    stage.run_for(length);
    for (const Machine machine : machines) stage.daemon(machine).resume();
  }

  void stall_all_and_fill_the_coordinators_disk() {
    stall(all, 490ms);
    stage.run_for(1s);
    const Machine full = stage.coordinator();
    stage.daemon(full).set_disk_full(true);
    stage.start(*ranks[leaf], create("ice"));
    expect_for(2s, all, PSET_STATE_UNCHANGED);
    EXPECT_NE(stage.coordinator(), full);
  }

  void expect_for(Duration span, const Machines& machines, pset_state state) {
    for (Duration passed{}; passed < span; passed += 5ms) {
      stage.run_for(5ms);
      for (const Machine machine : machines) {
        ASSERT_EQ(ranks[machine]->check(kOcean), state) << "n" << machine << ", " << passed / 1ms;
      }
    }
  }

  Stage stage{{.nodes = 5}, ocean_of(5)};
  std::vector<Process*> ranks = stage.attach_ranks(5);
  Machines all = stage.cluster.all_but({});
  Machine chief = stage.coordinator();
  Machine leaf = stage.leaves().at(0);
};
INSTANTIATE_TEST_SUITE_P(Phases, Touch, testing::Values(0, 35, 70));

TEST_P(Touch, EndsAfterTheNodeTimeoutOnTheCoordinatorsSideOfACut) {
  stage.cluster.isolate({chief, leaf});
  stage.run_for(1s);
  expect_for(2s, {chief, leaf}, PSET_STATE_OUT_OF_TOUCH);
}

TEST_P(Touch, EndsAfterTheNodeTimeoutThoughDelaysHaveLengthenedTheElectionTimeout) {
  stall({leaf}, 700ms);
  stage.run_for(500ms);
  stage.cluster.isolate({leaf});
  stage.run_for(1s);
  expect_for(2s, {leaf}, PSET_STATE_OUT_OF_TOUCH);
}

TEST_P(Touch, OutlastsAStallOfAllAndThenTheCoordinatorsFullDisk) {
  stall_all_and_fill_the_coordinators_disk();
}

TEST_P(Touch, OutlastsAStallOfAllAndThenTheCoordinatorsFullDiskAmongSlowOnes) {
  for (Daemon& daemon : stage.cluster.daemons()) daemon.set_sync_time(20ms);
  stall_all_and_fill_the_coordinators_disk();
}

TEST_P(Touch, OutlastsAStallOfAllAndThenAFrozenCoordinator) {
  stall(all, 600ms);
  stage.run_for(1s);
  const Machine frozen = stage.coordinator();
  stage.daemon(frozen).pause();
  const Machines others = stage.cluster.all_but({frozen});
  // A simulated election takes no time, so it must leave room for a real one.
  expect_for(750ms, others, PSET_STATE_UNCHANGED);
  EXPECT_NE(stage.coordinator(), frozen);
  expect_for(3s, others, PSET_STATE_UNCHANGED);
}

TEST_P(Touch, IsNotProlongedByADaemonThatFreezesDuringACut) {
  stage.cluster.isolate({leaf});
  stage.run_for(800ms);
  stage.daemon(leaf).pause();
  stage.run_for(700ms);
  expect_for(1s, {leaf}, PSET_STATE_OUT_OF_TOUCH);
}

TEST_P(Touch, IsNotProlongedByTheShortStallsOfACoordinator) {
  stage.cluster.isolate({chief});
  for (int count = 0; count < 4; ++count) {
    stall({chief}, 240ms);
    stage.run_for(10ms);
  }
  expect_for(2s, {chief}, PSET_STATE_OUT_OF_TOUCH);
}

// A coordinator hears its own beats, and any other daemon those that have waited for it.
TEST_P(Touch, IsNotRegainedByADaemonThatWakesInACut) {
  for (const Machine sleeper : {leaf, chief}) {
    stage.daemon(sleeper).pause();
    stage.run_for(300ms);
    const auto cut = stage.cluster.isolate({sleeper});
    stage.run_for(3s);
    stage.daemon(sleeper).resume();
    expect_for(2s, {sleeper}, PSET_STATE_OUT_OF_TOUCH);
    stage.cluster.mend(cut);
    stage.run_for(2s);
    expect_for(200ms, all, PSET_STATE_UNCHANGED);
  }
}

TEST_P(Touch, OutlastsACutOfHalfTheNodeTimeout) {
  for (const Machines& side : {Machines{leaf}, Machines{chief, leaf}}) {
    const auto cut = stage.cluster.isolate(side);
    expect_for(500ms, all, PSET_STATE_UNCHANGED);
    stage.cluster.mend(cut);
    expect_for(2s, all, PSET_STATE_UNCHANGED);
  }
}

TEST_P(Touch, OutlastsAStallOfTheNodeTimeout) {
  for (const Machines& stalled : {Machines{leaf}, all}) {
    stall(stalled, 1s);
    expect_for(2s, all, PSET_STATE_UNCHANGED);
  }
}

TEST_P(Touch, IsBackWithinHalfTheNodeTimeoutOfASuspension) {
  stall(all, 30s);
  stage.run_for(500ms);
  expect_for(2s, all, PSET_STATE_UNCHANGED);
}

// TCP's back-off makes a cut of 0.5 s that long, and then delivers what has waited.
TEST_P(Touch, OutlastsACutOfABareMajority) {
  const Machines others = stage.cluster.all_but({chief, leaf});
  for (const Machine dead : {others[0], others[1]}) stage.power_off(dead);
  stage.run_for(2s);
  stall({leaf}, 690ms);
  expect_for(2s, {chief, leaf, others[2]}, PSET_STATE_UNCHANGED);
}

// Beats get through a narrow path, and entries don't.
TEST_P(Touch, EndsOnANodeThatLacksTheEndOfAVersionButNotForANewSet) {
  Process& author = stage.observer(chief);
  stage.cluster.network().set_narrow(leaf, true);
  ASSERT_EQ(stage.publish(author, create("ice")).status, PSET_OK);
  expect_for(2s, {leaf}, PSET_STATE_UNCHANGED);
  ASSERT_EQ(stage.publish(author, change({.kind = EditKind::kDelete, .set = kOcean})).status,
            PSET_OK);
  stage.run_for(1500ms);
  expect_for(1s, {leaf}, PSET_STATE_OUT_OF_TOUCH);
  stage.cluster.network().set_narrow(leaf, false);
  stage.run_for(3s);
  EXPECT_EQ(ranks[leaf]->check({"ice", Version(1)}), PSET_STATE_UNCHANGED);
}

TEST(OldBeats, ThatARelayPassesOnAsItWakesPutNobodyBackInTouch) {
  Stage stage({.nodes = 7, .settings = {.fanout = 2}}, ocean_of(7));
  const std::vector<Process*> ranks = stage.attach_ranks(7);
  stage.run_for(1s);
  const Machine relay = stage.relays().at(0);
  const Machines rack = stage.cluster.all_but({stage.coordinator(), stage.relays().at(1)});
  stage.daemon(relay).pause();
  stage.run_for(110ms);
  stage.population.excuse_all();
  for (const Machine machine : rack) {
    if (machine != relay) stage.cluster.cut({machine}, stage.cluster.all_but({machine, relay}));
  }
  stage.cluster.cut({relay}, stage.cluster.all_but(rack));
  stage.run_for(3s);
  stage.daemon(relay).resume();
  stage.run_for(50ms);
  for (const Machine machine : rack) {
    EXPECT_EQ(ranks[machine]->check(kOcean), PSET_STATE_OUT_OF_TOUCH) << "n" << machine;
  }
}

TEST(OldBeats, ARelayThatWakesEarlyInACutKeepsNobodyInTouch) {
  Stage stage({.nodes = 7, .settings = {.fanout = 2}}, ocean_of(7));
  const std::vector<Process*> ranks = stage.attach_ranks(7);
  stage.run_for(1s);
  stage.population.excuse_all();
  const Machine relay = stage.relays().at(0);
  const Machines rack = stage.cluster.all_but({stage.coordinator(), stage.relays().at(1)});
  stage.daemon(relay).pause();
  stage.run_for(110ms);
  for (const Machine machine : rack) {
    if (machine != relay) stage.cluster.cut({machine}, stage.cluster.all_but({machine, relay}));
  }
  stage.cluster.cut({relay}, stage.cluster.all_but(rack));
  stage.run_for(600ms);
  stage.daemon(relay).resume();
  stage.run_for(800ms);
  for (const Machine machine : rack) {
    EXPECT_EQ(ranks[machine]->check({"ocean", Version(1)}), PSET_STATE_OUT_OF_TOUCH);
  }
}

TEST(OldBeats, ANewCoordinatorsWavesThatARelayHasHeldKeepNobodyInTouch) {
  for (size_t pair = 0; pair < 8; ++pair) {
    Stage stage({.nodes = 9, .settings = {.fanout = 2}}, ocean_of(9));
    const std::vector<Process*> ranks = stage.attach_ranks(9);
    stage.run_for(1s);
    stage.population.excuse_all();
    const Machine relay = stage.relays().at(stage.relays().size() - 1 - pair / 4);
    const Machine leaf = stage.leaves().at(pair % stage.leaves().size());
    const Machines rest = stage.cluster.all_but({relay, leaf});
    stage.kill_daemon(stage.coordinator());
    stage.daemon(relay).pause();
    stage.cluster.cut({leaf}, rest);
    stage.run_for(300ms);
    stage.cluster.cut({relay}, rest);
    stage.run_for(550ms);
    stage.daemon(relay).resume();
    stage.run_for(550ms);
    EXPECT_EQ(ranks[leaf]->check(kOcean), PSET_STATE_OUT_OF_TOUCH) << relay << " " << leaf;
  }
}

TEST(FarNodes, DoNotKeepADaemonOutOfTouchThoughItsProofTakesOverTheNodeTimeout) {
  Stage stage({.nodes = 7, .settings = {.fanout = 2}, .latency = 100ms}, ocean_of(7));
  const std::vector<Process*> ranks = stage.attach_ranks(7);
  stage.run_for(3s);
  const Machine leaf = stage.leaves().at(0);
  stage.daemon(leaf).pause();
  stage.run_for(2s);
  stage.daemon(leaf).resume();
  stage.run_for(4s);
  for (int look = 0; look < 50; ++look) {
    stage.run_for(100ms);
    ASSERT_EQ(ranks[leaf]->check(kOcean), PSET_STATE_UNCHANGED) << look;
  }
}

TEST(ShortNodeTimeout, StillRidesOutARestartOfTheCoordinator) {
  for (const Duration election : {Settings::usual_election_timeout(200ms), Duration(400ms)}) {
    Stage stage({.nodes = 3, .settings = {.node_timeout = 200ms, .election_timeout = election}},
                ocean_of(3));
    const std::vector<Process*> ranks = stage.attach_ranks(3);
    stage.run_for(1s);
    const Machine chief = stage.coordinator();
    ASSERT_EQ(ranks[chief]->check(kOcean), PSET_STATE_UNCHANGED);
    stage.kill_daemon(chief);
    stage.daemon(chief).start();
    for (int look = 0; look < 200; ++look) {
      stage.run_for(5ms);
      ASSERT_EQ(ranks[chief]->check(kOcean), PSET_STATE_UNCHANGED) << election.count();
    }
  }
}

void expect_cut_reported_in_time(const Settings& settings) {
  Stage stage({.nodes = 3, .settings = settings}, ocean_of(3));
  const std::vector<Process*> ranks = stage.attach_ranks(3);
  stage.run_for(1s);
  const Machine leaf = stage.leaves().at(0);
  ASSERT_EQ(ranks[leaf]->check({"ocean", Version(1)}), PSET_STATE_UNCHANGED);
  stage.population.excuse_all();
  stage.cluster.isolate({leaf});
  stage.run_for(settings.node_timeout);
  EXPECT_EQ(ranks[leaf]->check({"ocean", Version(1)}), PSET_STATE_OUT_OF_TOUCH);
}

TEST(ShortNodeTimeout, ACutIsReportedWithinAShortNodeTimeout) {
  expect_cut_reported_in_time({.node_timeout = 500ms});
}

TEST(ShortNodeTimeout, ACutIsReportedInTimeThoughAnEarlierReleaseSetALongElectionTimeout) {
  expect_cut_reported_in_time({.node_timeout = 500ms, .election_timeout = 3s});
}

bool is_ever_out_of_touch(Stage& stage, const std::vector<Process*>& ranks, Duration span) {
  const auto is_out = [](Process* rank) {
    return rank->check({"ocean", Version(1)}) == PSET_STATE_OUT_OF_TOUCH;
  };
  for (Duration passed{}; passed < span; passed += 10ms) {
    stage.run_for(10ms);
    if (std::ranges::any_of(ranks, is_out)) return true;
  }
  return false;
}

void expect_no_report_of_short_pauses(Duration sync_time) {
  Stage stage({.nodes = 3, .sync_time = sync_time}, ocean_of(3));
  const std::vector<Process*> ranks = stage.attach_ranks(3);
  for (int turn = 0; turn < 10; ++turn) {
    stage.run_for(7s + turn * 10ms);
    Daemon& chief = stage.daemon(stage.coordinator());
    chief.pause();
    stage.run_for(490ms);
    chief.resume();
    ASSERT_FALSE(is_ever_out_of_touch(stage, ranks, 3s)) << turn;
  }
}

TEST(SlowDisks, AnElectionOnSlowDisksDoesNotReportAShortPause) {
  expect_no_report_of_short_pauses(300ms);
}

TEST(SlowDisks, VotesThatSyncForOverANodeTimeoutDoNotReportAShortPause) {
  for (const Duration sync_time : {1100ms, 1500ms, 2500ms})
    expect_no_report_of_short_pauses(sync_time);
}

// The simulator repeats nothing that is lost, so this is harsher than the same loss under TCP.
void expect_no_report_of_heavy_loss(const Shape& shape, Duration span) {
  Stage stage(shape, ocean_of(shape.nodes));
  const std::vector<Process*> ranks = stage.attach_ranks(shape.nodes);
  stage.run_for(1s);
  stage.population.excuse_all();
  stage.cluster.network().set_weather({.loss = 0.2});
  EXPECT_FALSE(is_ever_out_of_touch(stage, ranks, span));
}

TEST(HeavyLoss, RollsNobodyBackInADeepTreeWithTheDefaultsOfARealNetwork) {
  expect_no_report_of_heavy_loss({.nodes = 7, .settings = {.fanout = 2, .arp_wait = kArpRetry}},
                                 3600s);
}

TEST(OpenFaults, DISABLED_HeavyLossInADeepTreeRollsNobodyBack) {
  expect_no_report_of_heavy_loss({.nodes = 40, .settings = {.fanout = 3}}, 3600s);
}

// The attach's entry can overtake the answer by which a new daemon knows its beats to be fresh.
TEST(NewDaemons, AProcessIsInTouchAsSoonAsItHasAttached) {
  Stage stage({.nodes = 7, .settings = {.fanout = 2}}, ocean_of(1));
  stage.attach(0, 0);
  stage.population.excuse_all();
  stage.cluster.network().set_weather({.loss = 0.05});
  for (int turn = 0; turn < 60; ++turn) {
    Daemon& joiner = stage.cluster.add_machine();
    joiner.start();
    Process& spare = stage.attach(joiner.machine(), 0, PSET_ROLE_SPARE);
    EXPECT_EQ(spare.check(kOcean), PSET_STATE_UNCHANGED) << turn;
    stage.run_for(213ms);
  }
}

TEST(LongSteps, AProcessThatOnlyComputesKeepsUpThroughWritesAndRestarts) {
  for (const Duration step : {100ms, 3000ms, 30'000ms}) {
    Stage stage({.nodes = 3}, ocean_of(1));
    const Machine home = stage.leaves().at(0);
    Process& rank = stage.attach(home, 0);
    Process& writer = stage.observer(stage.coordinator());
    rank.program().take_long_steps();
    const Timeline& timeline = stage.cluster.timeline();
    Time check_at = timeline.now() + step;
    for (int turn = 1; turn <= 700; ++turn) {
      const Epoch written = stage.publish(writer, create(fmt::format("s{}", turn))).view->epoch();
      if (turn % 50 == 0) stage.kill_daemon(home);
      if (turn % 50 == 8) stage.daemon(home).start();
      stage.run_for(50ms);
      // Two seconds' worth.
      ASSERT_GE(rank.program().client().session().replica.view().epoch().value + 40, written.value);
      if (timeline.now() < check_at) continue;
      ASSERT_EQ(rank.check(kOcean), PSET_STATE_UNCHANGED) << turn;
      check_at += step;
    }
  }
}

}  // namespace
}  // namespace pset::sim
