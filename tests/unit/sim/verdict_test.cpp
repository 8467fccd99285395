// Who is evicted for what, and how soon. The stage fails on any eviction that a test has not
// excused.
#include "stage.hpp"

namespace pset::sim {
namespace {

// One process on each node, in racks of eight. Rank r is on machine r.
class Verdict : public testing::TestWithParam<uint32_t> {
 protected:
  explicit Verdict(Settings settings = {})
      : stage_({.nodes = GetParam(), .nodes_per_rack = 8, .settings = settings},
               ocean_of(GetParam())) {
    for (Machine machine = 0; machine < GetParam(); ++machine) stage_.attach(machine, machine);
    stage_.run_for(1s);
  }

  [[nodiscard]] bool is_in(Machine machine) {
    return stage_.cluster.sets().live(ProcessId(machine + 1));
  }
  [[nodiscard]] Time now() { return stage_.cluster.timeline().now(); }
  Duration time_until_out(Machine machine) {
    const Time began = now();
    EXPECT_TRUE(stage_.eventually([&] { return !is_in(machine); }, 20s));
    return now() - began;
  }
  void cut(const Machines& machines, Duration span) {
    const Network::CutId cut = stage_.cluster.isolate(machines);
    stage_.run_for(span);
    stage_.cluster.mend(cut);
  }
  void pause(Machine machine, Duration span) {
    stage_.daemon(machine).pause();
    stage_.run_for(span);
    stage_.daemon(machine).resume();
  }
  // From now on, whoever is the coordinator stalls for 0.45 s of every second.
  void stutter() {
    Timeline& timeline = stage_.cluster.timeline();
    if (const auto stalled = stage_.cluster.coordinator()) {
      stage_.daemon(*stalled).pause();
      timeline.after(450ms, [this, stalled] { stage_.daemon(*stalled).resume(); });
    }
    timeline.after(1s, [this] { stutter(); });
  }
  // A leaf, a relay if there is one, and the coordinator.
  [[nodiscard]] Machines one_of_each() const {
    Machines machines{stage_.leaves().back(), stage_.coordinator()};
    if (!stage_.relays().empty()) machines.push_back(stage_.relays().back());
    return machines;
  }
  void expect_everyone_in() {
    stage_.settle();
    EXPECT_EQ(stage_.version("ocean"), 1U);
  }

  Stage stage_;
};

INSTANTIATE_TEST_SUITE_P(Sizes, Verdict, testing::Values(5, 100));

TEST_P(Verdict, ANodeWithoutPowerGoesJustAfterTheRideThrough) {
  const Machine machine = stage_.leaves().back();
  stage_.power_off(machine);
  EXPECT_THAT(time_until_out(machine), testing::AllOf(testing::Gt(500ms), testing::Lt(680ms)));
}

TEST_P(Verdict, ACoordinatorWithoutPowerGoesJustAfterTheRideThrough) {
  const Machine machine = stage_.coordinator();
  stage_.power_off(machine);
  EXPECT_LT(time_until_out(machine), 680ms);
}

TEST_P(Verdict, ACoordinatorWhoseKernelIsSilentIsReplacedAfterOneMissedBeat) {
  stage_.power_off(stage_.coordinator());
  EXPECT_TRUE(stage_.eventually([&] { return stage_.cluster.coordinator().has_value(); }, 160ms));
}

TEST_P(Verdict, NeitherItsBriefStallNorAnothersCutCostsAnElection) {
  const Machine coordinator = stage_.coordinator();
  const Term term = stage_.daemon(coordinator).status().term;
  pause(coordinator, 280ms);
  for (const Machine other : stage_.cluster.all_but({coordinator})) {
    stage_.run_for(100ms);
    cut({other}, 250ms);
  }
  EXPECT_EQ(stage_.daemon(coordinator).status().term, term);
}

TEST_P(Verdict, ACoordinatorThatIsKnownToBeDeadIsReplacedAtOnce) {
  const Machine dead = stage_.coordinator();
  Daemon& told = stage_.daemon(stage_.leaves().back());
  Bitmap nodes;
  nodes.set(NodeId(dead));
  stage_.power_off(dead);
  told.post([&] { told.node().told_dead(told.now(), nodes); });
  EXPECT_TRUE(stage_.eventually([&] { return stage_.cluster.coordinator().has_value(); }, 30ms));
}

TEST_P(Verdict, ANodeWhoseKernelSaysThatTheDaemonIsGoneGoesAsSoon) {
  const Machine machine = stage_.leaves().back();
  stage_.population.excuse(machine);
  stage_.kill_daemon(machine);
  EXPECT_THAT(time_until_out(machine), testing::AllOf(testing::Gt(500ms), testing::Lt(680ms)));
}

TEST_P(Verdict, ADaemonThatRestartsWithinTheRideThroughKeepsItsProcesses) {
  for (const Machine machine : one_of_each()) {
    stage_.daemon(machine).crash(Daemon::Exit::kKilled);
    stage_.run_for(500ms);
    stage_.daemon(machine).start();
    stage_.run_for(6s);
  }
  expect_everyone_in();
}

TEST_P(Verdict, APausedDaemonHasAsLongAsAFrozenProcess) {
  for (const Machine machine : one_of_each()) pause(machine, 3s);
  expect_everyone_in();
  const Machine machine = stage_.leaves().back();
  stage_.population.excuse(machine);
  stage_.daemon(machine).pause();
  EXPECT_THAT(time_until_out(machine), testing::AllOf(testing::Gt(5s), testing::Lt(5500ms)));
}

TEST_P(Verdict, CutsOfHalfASecondEvictNobodyAtAnyPhaseOfTheBeat) {
  for (Duration phase{}; phase < 100ms; phase += 13ms) {
    for (const Machine machine : one_of_each()) {
      stage_.run_for(5100ms + phase);
      cut({machine}, 500ms);
      stage_.run_for(40ms);
      cut({machine}, 500ms);
      stage_.settle();
    }
  }
  expect_everyone_in();
}

// The parent finds the child silent for longer than either cut, since the first is its own.
TEST_P(Verdict, AWitnessDoesNotCountItsOwnCut) {
  for (const Machine leaf : {stage_.leaves().front(), stage_.leaves().back()}) {
    Machines parents = stage_.relays();
    parents.push_back(stage_.coordinator());
    const Network::CutId first = stage_.cluster.isolate(parents);
    stage_.run_for(120ms);
    const Network::CutId second = stage_.cluster.isolate({leaf});
    stage_.run_for(380ms);
    stage_.cluster.mend(first);
    stage_.run_for(120ms);
    stage_.cluster.mend(second);
    stage_.run_for(6s);
  }
  expect_everyone_in();
}

TEST_P(Verdict, AnOutageThatEndedLengthensTheWaitForAWhile) {
  const Machines leaves = stage_.leaves();
  cut({leaves[0]}, 500ms);
  stage_.run_for(300ms);
  cut({leaves[1]}, 700ms);
  expect_everyone_in();
  stage_.run_for(5500ms);
  stage_.power_off(leaves[2]);
  EXPECT_LT(time_until_out(leaves[2]), 680ms);
}

TEST_P(Verdict, TheWholeJobIsSuspendedAndOneNodeResumesLate) {
  const Machine late = stage_.leaves().back();
  for (Daemon& daemon : stage_.cluster.daemons()) daemon.pause();
  stage_.run_for(40s);
  for (const Machine machine : stage_.cluster.all_but({late})) stage_.daemon(machine).resume();
  stage_.run_for(2500ms);
  stage_.daemon(late).resume();
  expect_everyone_in();
}

TEST_P(Verdict, SilenceOutlivesCoordinatorsThatKeepStalling) {
  const Machine frozen = stage_.leaves().back();
  stage_.population.excuse(frozen);
  stage_.daemon(frozen).pause();
  stutter();
  EXPECT_LT(time_until_out(frozen), 10s);
}

TEST_P(Verdict, TheWitnessesCountOutlivesCoordinatorsThatKeepStalling) {
  stutter();
  stage_.run_for(2s);
  const Machine dead = stage_.leaves().back();
  stage_.power_off(dead);
  EXPECT_LT(time_until_out(dead), 1200ms);
}

TEST_P(Verdict, ANodeThatGetsBeatsButNoEntriesGoes) {
  for (const bool leading : {false, true}) {
    const Machine narrow = leading ? stage_.coordinator() : stage_.leaves().back();
    Process& tool = stage_.observer(stage_.leaves().front());
    stage_.population.excuse(narrow);
    stage_.cluster.network().set_narrow(narrow, true);
    const Time began = now();
    ASSERT_EQ(stage_.publish(tool, create(leading ? "ice" : "air")).status, PSET_OK);
    time_until_out(narrow);
    EXPECT_LT(now() - began, 10s);
  }
}

using LargeVerdict = Verdict;
INSTANTIATE_TEST_SUITE_P(Sizes, LargeVerdict, testing::Values(100));

TEST_P(LargeVerdict, ARackThatFailsOverSecondsCostsTwoVersionsAtMost) {
  for (Machine machine = 40; machine < 48; ++machine) {
    stage_.run_for(machine % 3 == 1 ? 550ms : 50ms);
    stage_.power_off(machine);
  }
  EXPECT_LT(time_until_out(47), 780ms);
  EXPECT_LE(stage_.version("ocean"), 3U);
}

TEST_P(LargeVerdict, ARacksSecondDeathWaitsOnlyHalfTheQuietTime) {
  stage_.power_off(42);
  time_until_out(42);
  stage_.power_off(43);
  EXPECT_LT(time_until_out(43), 680ms + Settings().burst_quiet / 2);
}

TEST_P(LargeVerdict, TwoDeathsInOneRackAreNoFailingRackAmongOthersElsewhere) {
  Machines victims = {20, 28, 36, 44, 45};
  std::erase(victims, stage_.coordinator());
  for (const Machine machine : victims) {
    stage_.power_off(machine);
    EXPECT_LT(time_until_out(machine), 680ms);
  }
}

class QuickVerdict : public Verdict {
 protected:
  QuickVerdict() : Verdict({.node_timeout = 300ms, .election_timeout = 400ms}) {}
};
INSTANTIATE_TEST_SUITE_P(Sizes, QuickVerdict, testing::Values(5, 100));

TEST_P(QuickVerdict, AShortRideThroughNeedsNoFasterBeat) {
  const Machines leaves = stage_.leaves();
  cut({leaves[0]}, 150ms);
  stage_.run_for(6s);
  stage_.power_off(leaves[1]);
  EXPECT_LT(time_until_out(leaves[1]), 310ms);
  EXPECT_TRUE(is_in(leaves[0]));
}

}  // namespace
}  // namespace pset::sim
