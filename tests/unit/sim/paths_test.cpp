// Live nodes that some of the job can't reach, or can't probe.
#include "stage.hpp"

namespace pset::sim {
namespace {

// One rank on each node, and long enough for the links of the start to close.
class Paths : public testing::Test {
 protected:
  Stage& begin(uint32_t nodes) {
    Stage& stage = stage_.emplace(Shape{.nodes = nodes}, ocean_of(nodes));
    stage.attach_ranks(nodes);
    stage.run_for(6s);
    return stage;
  }

  void pause(Machine machine, Duration length) {
    stage_->daemon(machine).pause();
    stage_->run_for(length);
    stage_->daemon(machine).resume();
  }

 private:
  std::optional<Stage> stage_;
};

TEST_F(Paths, APauseBehindANewFirewallEvictsNobody) {
  Stage& stage = begin(5);
  const Machine walled = stage.leaves().at(0);
  stage.daemon(walled).set_firewall(true);
  pause(walled, 2s);
  stage.run_for(2s);
  EXPECT_EQ(stage.version("ocean"), 1);
}

// No new link opens, so nothing is heard until TCP's second retry, some 600 ms into the cut.
TEST_F(Paths, AShortCutJustAfterANewFirewallEvictsNobody) {
  for (Duration phase{}; phase < 100ms; phase += 25ms) {
    for (const Machines& side : {Machines{20}, {0}, {24, 25, 26, 27}}) {
      Stage& stage = begin(40);
      stage.run_for(phase);
      for (Daemon& daemon : stage.cluster.daemons()) daemon.set_firewall(true);
      const auto cut = stage.cluster.isolate(side);
      stage.run_for(500ms);
      stage.cluster.mend(cut);
      stage.run_for(2s);
      EXPECT_EQ(stage.version("ocean"), 1) << side[0] << " " << phase.count();
    }
  }
}

TEST_F(Paths, ANodeThatIsPausedThroughAShortCutBehindANewFirewallStays) {
  for (Duration phase{}; phase < 100ms; phase += 10ms) {
    Stage& stage = begin(40);
    stage.run_for(phase);
    const Machine node = stage.leaves().at(0);
    for (Daemon& daemon : stage.cluster.daemons()) daemon.set_firewall(true);
    stage.cluster.timeline().after(
        500ms, [&stage, cut = stage.cluster.isolate({node})] { stage.cluster.mend(cut); });
    pause(node, 2s);
    stage.run_for(2s);
    EXPECT_EQ(stage.version("ocean"), 1) << phase.count();
  }
}

TEST_F(Paths, AStandbyLinkSparesAVerdictTheWaitForTcpsRetry) {
  for (Duration phase{}; phase < 100ms; phase += 25ms) {
    for (const int role : {0, 1, 2}) {
      Stage& stage = begin(40);
      stage.run_for(phase);
      const Machines lost{stage.leaves().at(0), stage.relays().at(0), stage.coordinator()};
      stage.power_off(lost[role]);
      stage.run_for(670ms);
      EXPECT_EQ(stage.version("ocean"), 2) << role << " " << phase.count();
    }
  }
}

TEST_F(Paths, ALongCutIsJudgedAsSoonAsTheRetryHasFailed) {
  Stage& stage = begin(5);
  const Machine lost = stage.leaves().at(0);
  stage.population.excuse(lost);
  stage.cluster.isolate({lost});
  EXPECT_TRUE(stage.eventually([&] { return stage.version("ocean") == 2; }, 800ms));
}

// TCP's back-off can make a short cut that long, when no other link can open.
TEST_F(Paths, ASilenceBehindAKnownFirewallIsGivenTheProcessTimeout) {
  Stage& stage = begin(5);
  const Machine walled = stage.leaves().at(0);
  stage.daemon(walled).set_firewall(true);
  stage.run_for(2s);
  const auto cut = stage.cluster.isolate({walled});
  stage.run_for(1500ms);
  stage.cluster.mend(cut);
  stage.run_for(2s);
  EXPECT_EQ(stage.version("ocean"), 1);

  stage.power_off(walled);
  EXPECT_TRUE(stage.eventually([&] { return stage.version("ocean") == 2; }, 6s));
}

TEST_F(Paths, ADaemonThatRestartsBehindAFirewallIsSoonBack) {
  Stage& stage = begin(200);
  for (Machine walled = 5; walled < 200; walled += 74) {
    stage.daemon(walled).set_firewall(true);
    stage.run_for(3s);
    stage.kill_daemon(walled);
    stage.daemon(walled).start();
    const auto is_back = [&] { return stage.daemon(walled).status().good_standing; };
    EXPECT_TRUE(stage.eventually(is_back, Settings().ride_through())) << walled;
    stage.run_for(7s);
    stage.daemon(walled).set_firewall(false);
  }
  EXPECT_EQ(stage.version("ocean"), 1);
}

TEST_F(Paths, AVerdictIsQuickAgainOnceTheFirewallHasGone) {
  Stage& stage = begin(5);
  const Machine walled = stage.leaves().at(0);
  stage.daemon(walled).set_firewall(true);
  stage.run_for(2s);
  stage.daemon(walled).set_firewall(false);
  stage.run_for(300ms);
  stage.power_off(walled);
  EXPECT_TRUE(stage.eventually([&] { return stage.version("ocean") == 2; }, 700ms));
}

TEST_F(Paths, ARelayTakesBackTheChildrenThatItsSuccessorCannotDial) {
  Stage& stage = begin(40);
  for (const Machine machine : stage.cluster.all_but({31}))
    stage.daemon(machine).set_firewall(true);
  ASSERT_GT(stage.daemon(24).status().children, 0);
  pause(24, 400ms);
  stage.run_for(8s);
  EXPECT_EQ(stage.version("ocean"), 1);
}

// The pause makes the child patient, but not those who judge it.
TEST_F(Paths, ARelayTakesBackAChildThatPausedWithIt) {
  for (Duration phase{}; phase < 100ms; phase += 25ms) {
    Stage& stage = begin(40);
    stage.run_for(phase);
    for (const Machine machine : stage.cluster.all_but({24, 31}))
      stage.daemon(machine).set_firewall(true);
    stage.daemon(26).pause();
    pause(24, 300ms);
    stage.daemon(26).resume();
    stage.run_for(2s);
    EXPECT_EQ(stage.version("ocean"), 1) << phase.count();
  }
}

TEST_F(Paths, ANodeThatReachesOnlyTheCoordinatorStays) {
  Stage& stage = begin(100);
  constexpr Machine kLonely = 50;
  stage.cluster.cut({kLonely}, stage.cluster.all_but({kLonely, stage.coordinator()}));
  stage.run_for(8s);
  EXPECT_EQ(stage.version("ocean"), 1);
}

TEST_F(Paths, ACoordinatorThatCanSendNoEntriesIsOutWithinTheProcessTimeoutAndTwoSeconds) {
  Stage stage({.nodes = 5}, ocean_of(5));
  const std::vector<Process*> ranks = stage.attach_ranks(5);
  const Machine narrow = stage.coordinator();
  stage.population.excuse(narrow);
  stage.cluster.network().set_narrow(narrow, true);
  stage.start(*ranks[stage.leaves().at(0)], create("ice"));
  stage.run_for(stage.cluster.shape().settings.process_timeout + 2s);
  EXPECT_THAT(stage.members("ocean"), testing::Not(testing::Contains(narrow + 1)));
}

// Its stall makes it more patient than those below its relays, who depose it before it gives up.
TEST_F(Paths, ACoordinatorThatHasStalledAndCanSendNoEntriesIsNotElectedAgain) {
  Stage stage({.nodes = 13, .settings = {.fanout = 4}, .sync_time = 10ms}, ocean_of(13));
  const std::vector<Process*> ranks = stage.attach_ranks(13);
  stage.run_for(1s);
  const Machine narrow = stage.coordinator();
  stage.daemon(narrow).pause();
  stage.run_for(290ms);
  stage.daemon(narrow).resume();
  stage.run_for(100ms);
  ASSERT_EQ(stage.coordinator(), narrow);
  stage.population.excuse(narrow);
  stage.cluster.network().set_narrow(narrow, true);
  stage.start(*ranks[stage.leaves().at(0)], create("ice"));
  stage.run_for(stage.cluster.shape().settings.process_timeout + 2s);
  EXPECT_EQ(stage.daemon(narrow).status().elections_won, 1);
  EXPECT_THAT(stage.members("ocean"), testing::Not(testing::Contains(narrow + 1)));
}

TEST_F(Paths, ABusyRelayThatGetsNoEntriesIsReplaced) {
  for (size_t relay = 0;; ++relay) {
    Stage stage({.nodes = 7, .settings = {.fanout = 2}}, ocean_of(7));
    const std::vector<Process*> ranks = stage.attach_ranks(7);
    if (relay == stage.relays().size()) break;
    const Machine narrow = stage.relays().at(relay);
    const Term term = stage.daemon(stage.coordinator()).status().term;
    stage.population.excuse(narrow);
    stage.cluster.network().set_narrow(narrow, true);
    stage.start(*ranks[stage.coordinator()], create("ice"));
    for (Duration spent{}; spent < 7s; spent += 20ms) {
      stage.daemon(narrow).post([&] {
        std::ignore = stage.daemon(narrow).node().ask_latest(stage.daemon(narrow).now());
      });
      stage.run_for(20ms);
    }
    EXPECT_EQ(stage.daemon(stage.coordinator()).status().term, term);
    EXPECT_THAT(stage.members("ocean"), testing::Not(testing::Contains(narrow + 1)));
  }
}

// The coordinator keeps its quorum for longer, since one follower begins to wait later.
TEST_F(Paths, AFollowerIsNotEvictedForAnEntryThatReachedNobody) {
  for (Duration heal = 2200ms; heal < 2800ms; heal += 100ms) {
    Stage stage({.nodes = 3, .settings = {.process_timeout = 1s}}, ocean_of(3));
    const std::vector<Process*> ranks = stage.attach_ranks(3);
    const Machine narrow = stage.coordinator();
    const Machines others = stage.leaves();
    stage.population.excuse(narrow);
    stage.population.excuse(others[0]);
    stage.daemon(others[0]).pause();
    stage.run_for(200ms);
    stage.cluster.network().set_narrow(narrow, true);
    stage.start(*ranks[narrow], create("ice"));
    stage.run_for(1100ms);
    stage.daemon(others[0]).resume();
    stage.run_for(heal - 1100ms);
    stage.cluster.network().set_narrow(narrow, false);
    stage.run_for(2s);
    EXPECT_THAT(stage.members("ocean"), testing::Contains(others[1] + 1));
  }
}

TEST_F(Paths, TwoNarrowPathsOfThreeDoNotEvictTheSoundNode) {
  for (Duration span = 1s; span <= 6s; span += 250ms) {
    Stage stage({.nodes = 3, .settings = {.process_timeout = 1s}}, ocean_of(3));
    const std::vector<Process*> ranks = stage.attach_ranks(3);
    const Machine sound = stage.coordinator();
    const Machines narrow = stage.cluster.all_but({sound});
    stage.population.excuse_all();
    for (const Machine machine : narrow) stage.cluster.network().set_narrow(machine, true);
    stage.start(*ranks[sound], create("ice"));
    stage.run_for(span);
    for (const Machine machine : narrow) stage.cluster.network().set_narrow(machine, false);
    stage.run_for(3s);
    EXPECT_THAT(stage.members("ocean"), testing::Contains(sound + 1)) << span.count();
  }
}

// Beats then follow each other sooner than they are answered.
TEST_F(Paths, AFarNodeThatCannotHearIsOutSoonAfterTheProcessTimeout) {
  for (const Duration latency : {10ms, 20ms, 30ms, 40ms, 60ms}) {
    Stage stage({.nodes = 7, .latency = latency}, ocean_of(7));
    stage.attach_ranks(7);
    stage.run_for(3s);
    stage.population.excuse_all();
    const Machine deaf = stage.leaves().at(0);
    stage.cluster.cut(stage.cluster.all_but({deaf}), {deaf}, /*both_ways=*/false);
    stage.run_for(Settings().process_timeout + 1s);
    EXPECT_THAT(stage.members("ocean"), testing::Not(testing::Contains(deaf + 1)))
        << latency.count();
  }
}

// One witness can't reach the node between its two outages, and the coordinator that could is gone.
TEST_F(Paths, AWatchDoesNotAddUpTwoOutagesAcrossAnElection) {
  for (size_t witness = 1; witness < 6; ++witness) {
    Stage& stage = begin(7);
    const Machine coordinator = stage.coordinator();
    const Machines others = stage.leaves();
    auto cut = stage.cluster.isolate({others[0]});
    stage.cluster.cut({others[0]}, {others[witness]});
    stage.run_for(400ms);
    stage.cluster.mend(cut);
    stage.run_for(500ms);
    cut = stage.cluster.isolate({others[0]});
    stage.run_for(220ms);
    stage.power_off(coordinator);
    stage.run_for(270ms);
    stage.cluster.mend(cut);
    stage.run_for(1s);
    EXPECT_THAT(stage.members("ocean"), testing::Contains(others[0] + 1)) << witness;
  }
}

}  // namespace
}  // namespace pset::sim
