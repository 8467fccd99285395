// One script for each bug that the simulator has found; journal/simulator-findings.md tells of
// them. They are scripts because a seed plays out differently after any change to the protocol.
#include "stage.hpp"

namespace pset::sim {
namespace {

TEST(Regression, ACandidateGivesUpAVoteThatARestartedDaemonMustRefuse) {
  Stage stage(3);
  for (Daemon& daemon : stage.cluster.daemons()) daemon.crash(Daemon::Exit::kKilled);
  const Term before = stage.daemon(0).disk().state().term;
  for (Daemon& daemon : stage.cluster.daemons()) daemon.start();
  // A voter stores the new term and dies before it answers. After a total restart all are needed.
  stage.cluster.on_moment = [&, struck = false](Moment moment, Machine machine) mutable {
    Daemon& voter = stage.daemon(machine);
    const Term term = voter.disk().state().term;
    const bool voted =
        moment == Moment::kSynced && term > before && term.value % kMaxNodes != machine;
    if (!voted || std::exchange(struck, true)) return;
    stage.cluster.timeline().after(0s, [&voter] {
      voter.crash(Daemon::Exit::kKilled);
      voter.start();
    });
  };
  EXPECT_TRUE(stage.eventually([&] { return !stage.cluster.disagreement(); }, 3s));
}

TEST(Regression, AnElectionFinishesOnDisksSlowerThanItsTimeout) {
  Stage stage(5);
  Process& tool = stage.observer(stage.leaves().front());
  for (Daemon& daemon : stage.cluster.daemons()) daemon.set_sync_time(1500ms);
  stage.power_off(stage.coordinator());
  stage.run_for(10s);
  EXPECT_EQ(stage.publish(tool, create("ice")).status, PSET_OK);
}

TEST(Regression, AChangeOutwaitsDisksSlowerThanTheRefusalLimit) {
  Stage stage(5);
  Process& tool = stage.observer(stage.leaves().front());
  for (Daemon& daemon : stage.cluster.daemons()) daemon.set_sync_time(4s);
  EXPECT_EQ(stage.call(tool, create("ice")).status, PSET_OK);
}

TEST(Regression, ANodeThatComesBackKeepsTheProcessThatItAttaches) {
  for (Duration away = 2s; away < 2100ms; away += 7ms) {
    Stage stage({.nodes = 9, .settings = {.fanout = 2}}, ocean_of(1));
    const Machine machine = stage.leaves().back();
    stage.power_off(machine);
    stage.run_for(away);
    stage.daemon(machine).start();
    const Process& process = stage.attach(machine, 0);
    stage.run_for(1s);
    EXPECT_TRUE(process.in());
  }
}

TEST(Regression, TheStartUpLimitHoldsUnderACoordinatorWhoseClockIsBehind) {
  Layout layout = ocean_of(2);
  layout.startup_limit = 3s;
  for (uint32_t nodes = 3; nodes < 10; ++nodes) {  // each size draws other clocks
    Stage stage({.nodes = nodes, .wall_skew = 10h}, layout);
    stage.attach(stage.leaves().front(), 0);
    stage.power_off(stage.coordinator());
    EXPECT_TRUE(stage.eventually([&] { return stage.version("ocean") == 1; }));
  }
}

TEST(Regression, AJoinerThatRestartsBeforeItsFirstSyncDoesNotStopTheJob) {
  Stage stage(1);
  Daemon& joiner = stage.cluster.add_machine();
  joiner.start();
  ASSERT_TRUE(stage.cluster.timeline().run_until(
      [&] { return stage.daemon(0).status().last > stage.cluster.ledger().last(); }, 5s, 5us));
  joiner.crash(Daemon::Exit::kPowerLost);
  joiner.start();
  stage.settle();
  EXPECT_EQ(stage.cluster.voters().size(), 2);
}

TEST(Regression, ADaemonThatIsBehindAnswersAFetchOnceItCan) {
  struct Recorder : LocalPeer {
    void hear(std::vector<News> /*news*/, std::vector<ToClient> replies) override {
      for (const ToClient& reply : replies) answered |= std::holds_alternative<Missed>(reply);
    }
    void hung_up() override {}
    void clock_changed() override {}
    [[nodiscard]] bool awake() const override { return true; }
    bool answered = false;
  } client;
  Stage stage(3);
  const Machine behind = stage.leaves().back();
  Process& publisher = stage.observer(stage.coordinator());
  stage.settle();
  stage.cluster.network().cut({0, 1, 2}, {behind}, true);
  ASSERT_EQ(stage.publish(publisher, create("ice")).status, PSET_OK);
  Daemon& daemon = stage.daemon(behind);
  const ConnectionId connection = daemon.local().connect(client);
  for (const ToDesk& message : {ToDesk(Hello{}), ToDesk(Fetch{daemon.node().applied().next()})}) {
    daemon.post([&] { daemon.local().desk().receive(daemon.now(), connection, message); });
    stage.run_for(1ms);
  }
  EXPECT_FALSE(client.answered);
  stage.cluster.network().mend_all();
  EXPECT_TRUE(stage.eventually([&] { return client.answered; }));
}

TEST(Regression, AnAttachInANodesEarlierSeatIsNotMadeAgain) {
  Stage stage(3);
  const Machine machine = stage.leaves().back();
  Process& process = stage.population.start_program(machine).open(0);
  const Pending attach = stage.start(process, JoinCall{});
  stage.at_step(0, [&] { stage.kill_daemon(machine); });
  ASSERT_TRUE(stage.eventually([&] { return stage.version("ocean") == 1; }));
  stage.population.excuse(machine);
  stage.cluster.retire(stage.coordinator(), {machine});
  stage.run_for(2s);
  stage.daemon(machine).disk().roll_back(0);
  stage.daemon(machine).start();

  EXPECT_EQ(stage.finish(attach).status, PSET_OK);
  EXPECT_EQ(process.id(), ProcessId(1));
}

TEST(Regression, NothingCirclesBetweenTwoDaemonsThatFollowEachOther) {
  Stage stage(3);
  const Machines pair = stage.leaves();
  const NodeStatus status = stage.daemon(stage.coordinator()).status();
  stage.cluster.isolate(pair);
  const auto wave = std::make_shared<const Wave>(Wave{.id = {Incarnation(7), 1},
                                                      .job = status.job,
                                                      .origin = status.self.value(),
                                                      .question = Decision{{status.term}}});
  for (const auto& [machine, from] : {std::pair(pair[0], pair[1]), {pair[1], pair[0]}}) {
    Daemon& daemon = stage.daemon(machine);
    daemon.node().receive(daemon.now(), address_of(from), {status.job, Down{wave}});
  }
  Daemon& daemon = stage.daemon(pair[0]);
  const uint64_t before = daemon.messages();
  daemon.post([&] { daemon.node().report(daemon.now(), {ProcessId(1)}); });
  stage.run_for(100ms);
  EXPECT_THAT(daemon.messages() - before, ::testing::AllOf(::testing::Gt(4), ::testing::Lt(30)));
}

TEST(Regression, NoWaveCirclesBetweenTwoDaemonsThatObserveEachOther) {
  Stage stage(3);
  const Machines pair = stage.leaves();
  const NodeStatus status = stage.daemon(stage.coordinator()).status();
  stage.cluster.isolate(pair);
  const auto deliver = [&](Machine machine, uint64_t number, pset::Question question) {
    const auto wave = std::make_shared<const Wave>(
        Wave{{Incarnation(7), number}, status.job, status.self.value(), {}, std::move(question)});
    Daemon& daemon = stage.daemon(machine);
    daemon.post([&] {
      daemon.node().receive(daemon.now(), address_of(stage.coordinator()),
                            {status.job, Down{wave, {0, 1}}});
    });
  };
  for (const auto& [machine, late] : {std::pair(pair[0], pair[1]), {pair[1], pair[0]}}) {
    Beat beat{{status.term}};
    beat.bulletin.late.set(NodeId(late));
    deliver(machine, 1, beat);
  }
  const uint64_t before = stage.daemon(pair[0]).messages();
  for (uint64_t number = 2; number < 22; ++number)
    deliver(pair[0], number, Decision{{status.term}});
  stage.run_for(100ms);
  EXPECT_THAT(stage.daemon(pair[0]).messages() - before,
              ::testing::AllOf(::testing::Ge(20), ::testing::Lt(60)));
}

TEST(Regression, AnEmptiedDaemonThatObserversStillServeJoinsAgain) {
  Stage stage({.nodes = 5, .reinstate = true}, ocean_of(1));
  const Machine orphan = stage.leaves().front();
  stage.cluster.network().cut({stage.coordinator()}, {orphan}, true);
  stage.run_for(1s);
  stage.cluster.retire(stage.coordinator(), {orphan});
  stage.run_for(20ms);
  stage.power_off(orphan);
  stage.daemon(orphan).disk().roll_back(0);
  stage.daemon(orphan).start();
  EXPECT_TRUE(stage.eventually([&] { return stage.daemon(orphan).status().good_standing; }));
}

TEST(Regression, ARetiredCoordinatorStaysUntilTheLastDaemonKnows) {
  // The length of the absence decides which of the two is elected.
  for (Duration absence = 1s; absence < 2s; absence += 100ms) {
    Stage stage(2);
    stage.run_for(2s);
    const Machine leaver = stage.coordinator();
    const Machine stayer = 1 - leaver;
    const Index retirement = stage.cluster.ledger().last().next();
    const auto holds = [&](Machine machine, Index index) {
      return stage.cluster.timeline().run_until(
          [&] { return stage.daemon(machine).status().last >= index; }, 5s, 5us);
    };
    stage.cluster.retire(leaver, {leaver});
    ASSERT_TRUE(holds(leaver, retirement));
    // The next term's first entry commits the retirement, and so does not record it.
    stage.power_off(stayer);
    stage.run_for(absence);
    stage.daemon(stayer).start();
    ASSERT_TRUE(holds(stayer, retirement.next()));
    stage.cluster.network().cut({leaver}, {stayer}, false);
    stage.run_for(4s);
    stage.cluster.network().mend_all();
    EXPECT_TRUE(stage.eventually([&] { return stage.daemon(stayer).status().in_touch; }))
        << absence.count();
  }
}

TEST(Regression, ADaemonRetiredWithAllOfItsUsualPeersLearnsOfIt) {
  constexpr Machine kNodes = 80;
  constexpr Machine kFirstRetired = 41;
  for (Machine straggler = kFirstRetired; straggler < kNodes; straggler += 8) {
    Stage stage(kNodes);
    stage.power_off(straggler);
    stage.run_for(1s);
    stage.cluster.retire(0, stage.cluster.select([](const Daemon& daemon) {
      return daemon.machine() >= kFirstRetired;
    }));
    stage.run_for(5s);
    ASSERT_EQ(stage.cluster.voters().size(), kFirstRetired);
    stage.daemon(straggler).start();
    EXPECT_TRUE(stage.eventually([&] { return !stage.daemon(straggler).running(); })) << straggler;
  }
}

TEST(Regression, ACommitThatRepeatsAnOpenCallMayBeUndercut) {
  Stage stage(3);
  Process& rank = *stage.attach_ranks(1).front();
  Process& tool = stage.observer(stage.leaves().front());
  const SetName first{"ocean", Version(1)};
  const Pending earlier = stage.start(tool, CommitCall{{first, 7}});
  stage.run_for(50us);
  tool.program().stall();
  const Pending repeat = stage.start(tool, CommitCall{{first, 7}});
  stage.run_for(200ms);
  ASSERT_EQ(
      stage.call(rank, RebuildCall{.name = "ocean", .value = 3, .newer_than = Version(1)}).status,
      PSET_OK);
  stage.run_for(200ms);
  tool.program().resume();
  EXPECT_EQ(stage.finish(earlier).status, PSET_OK);
  EXPECT_EQ(stage.finish(repeat).status, PSET_UNDERCUT);
}

}  // namespace
}  // namespace pset::sim
