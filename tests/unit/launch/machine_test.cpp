#include "machine_fixture.hpp"

namespace pset::launch {
namespace {

TEST_F(MachineTest, RanksThatHaveEndedTheJobAreWaitedForUntilOneFails) {
  begin();
  EXPECT_EQ(step(JobEnded{.in_our_world = true, .by_program = true}), "linger CONT CONT");
  EXPECT_EQ(run_for(1h), "");
  EXPECT_EQ(step(RankExited{2, 3}), "say linger TERM CONT");
  EXPECT_EQ(step(RanksGone{}), "quit:3");
}

TEST_F(MachineTest, ACrashFailsTheJobIfItsEndComesBeforeTheRestart) {
  begin();
  EXPECT_EQ(step(RankExited{3, status_for(SIGKILL), Stage::kInitialized, true}), "kill");
  EXPECT_EQ(step(RanksGone{}), "arrive");
  EXPECT_EQ(step(JobEnded{.in_our_world = true, .by_program = true}), "say quit:137");
}

TEST_F(MachineTest, ArrivesOnlyWhenItsRanksAreGone) {
  begin();
  EXPECT_EQ(step(Checked{PSET_STATE_CHANGED}), "kill");
  EXPECT_EQ(step(Checked{PSET_STATE_CHANGED}) + run_for(5s), "");
  EXPECT_EQ(step(RanksGone{}), "arrive");
  EXPECT_EQ(meet(brought_), "start");
}

TEST_F(MachineTest, EndsTheJobWhenAllHaveFinished) {
  begin();
  EXPECT_EQ(step(RankExited{2, 0, Stage::kFinalized}), "");
  EXPECT_EQ(step(RankExited{3, 0, Stage::kFinalized}), "");
  EXPECT_EQ(step(RanksGone{}), "arrive");
  EXPECT_EQ(meet(brought_), "end:0");
  EXPECT_EQ(step(JobEnded{0}), "quit:0");
}

TEST_F(MachineTest, RunsAgainIfANodeIsLostBeforeItHasFinished) {
  begin();
  EXPECT_EQ(step(RanksGone{}), "arrive");
  EXPECT_EQ(meet(brought_, kOtherShape), "start");
}

TEST_F(MachineTest, AnAbortIsTheProgramsOwnOnlyIfNobodyWasLost) {
  begin();
  for (const auto& [shape, outcome] : {std::pair{kOtherShape, "start"}, {kOtherShape, "end:7"}}) {
    EXPECT_EQ(step(RankFailed{Kind::kAborted, 3, 7}), "kill");
    EXPECT_EQ(step(RankExited{3, status_for(SIGSEGV), Stage::kInitialized, true}), "");
    EXPECT_EQ(step(RanksGone{}), "arrive");
    EXPECT_EQ(meet(brought_, shape), outcome);
  }
}

TEST_F(MachineTest, ABrokenConnectionExplainsTheAbortOfEachRankThatHadOne) {
  begin();
  EXPECT_EQ(step(RankFailed{Kind::kDisconnected, 2}), "kill");
  step(RankFailed{Kind::kDisconnected, 3});
  step(RankFailed{Kind::kAborted, 3});
  step(RankExited{3, 1, Stage::kInitialized});
  EXPECT_EQ(step(RanksGone{}), "arrive");
  EXPECT_EQ(meet(brought_), "start");
}

TEST_F(MachineTest, AKillExplainsAnAbortThatWasSeenFirst) {
  begin();
  EXPECT_EQ(step(RankFailed{Kind::kAborted, 2, 1}), "kill");
  clocks_.wall_time += 1s;
  EXPECT_EQ(step(RankExited{3, status_for(SIGKILL), Stage::kInitialized, true}), "");
  EXPECT_EQ(step(RanksGone{}), "arrive");
  EXPECT_EQ(brought_.rank, 3U);
  EXPECT_EQ(meet(brought_), "start");
}

TEST_F(MachineTest, ANewcomerLeavesTheJudgementToThoseWhoWereThere) {
  restarts_ = 3;
  EXPECT_EQ(meet({Kind::kAborted, 0, 1}), "start");
}

TEST_F(MachineTest, ANewcomerThatCannotRunTheProgramLeaves) {
  restarts_ = 3;
  begin();
  end_unstarted();
  EXPECT_EQ(run_for(1600ms), "");
  EXPECT_EQ(run_for(100ms), "say quit:1");
}

TEST_F(MachineTest, ANewcomerStaysToHearThatTheProgramIsGoneEverywhere) {
  restarts_ = 3;
  begin();
  end_unstarted();
  EXPECT_EQ(step(Checked{PSET_STATE_CHANGED}), "arrive");
  const Ending gone{.kind = Kind::kExited, .status = 127, .wall_time = 1h, .program_gone = true};
  EXPECT_LT(gone.order(), brought_.order());
  EXPECT_EQ(meet(gone), "end:127");
}

TEST_F(MachineTest, ANewcomerThatCannotRunTheProgramExplainsOtherFailures) {
  restarts_ = 3;
  begin();
  end_unstarted();
  EXPECT_EQ(step(Checked{PSET_STATE_CHANGED}), "arrive");
  EXPECT_LT(brought_.order(), (Ending{Kind::kExited, 0, 1}.order()));
  EXPECT_EQ(meet(brought_), "say quit:1");
}

TEST_F(MachineTest, ANodeIsNewUntilItsRanksHaveRun) {
  restarts_ = 3;
  begin();
  EXPECT_EQ(step(Checked{PSET_STATE_CHANGED}), "kill");
  EXPECT_EQ(step(RanksGone{.ran = false}), "arrive");
  EXPECT_EQ(meet(brought_, kOtherShape), "start");
  end_unstarted();
  EXPECT_EQ(run_for(1700ms), "say quit:1");
}

TEST_F(MachineTest, AProgramThatNeverRanAnywhereEndsTheJob) {
  begin();
  EXPECT_EQ(step(RankExited{2, 127}), "kill");
  EXPECT_EQ(step(RanksGone{}), "arrive");
  EXPECT_EQ(meet(brought_), "end:127");
}

TEST_F(MachineTest, TheFirstWorldTakesASpareOnlyIfTheProgramsOwnFileIsAtFault) {
  begin();
  EXPECT_EQ(step(RankExited{2, 127}), "kill");
  EXPECT_EQ(step(RanksGone{.ran = false, .lacked_file = true}), "give-way");
  EXPECT_EQ(step(MustStay{}), "arrive");
  EXPECT_EQ(meet(brought_), "end:127");
}

TEST_F(MachineTest, RanksThatWereWoundDownHaveNeitherFinishedNorFailed) {
  begin();
  EXPECT_EQ(step(WindDown{}), "TERM");
  EXPECT_EQ(step(RankExited{2, 0}), "");
  EXPECT_EQ(step(RankExited{3, 1}), "");
  EXPECT_EQ(step(RanksGone{}), "");
  EXPECT_EQ(step(Checked{PSET_STATE_CHANGED}), "kill arrive");
  EXPECT_EQ(brought_.kind, Kind::kOvertaken);
}

TEST_F(MachineTest, AWindDownEndsWithTheGrace) {
  begin();
  EXPECT_EQ(step(WindDown{}), "TERM");
  EXPECT_EQ(run_for(9900ms), "");
  EXPECT_EQ(run_for(100ms), "kill");
}

TEST_F(MachineTest, AnEndWith0DoesNotCoverRanksThatWereWoundDown) {
  begin();
  EXPECT_EQ(step(WindDown{}), "TERM");
  EXPECT_EQ(step(RanksGone{}), "");
  EXPECT_EQ(step(JobEnded{.in_our_world = true, .by_program = true}), "say linger CONT quit:143");
}

TEST_F(MachineTest, AnExitWith75WaitsForTheLaunchersOwnSignal) {
  begin();
  EXPECT_EQ(step(RankExited{2, 75}), "");
  EXPECT_EQ(run_for(1s), "kill");
  EXPECT_EQ(step(RanksGone{}), "arrive");
  EXPECT_EQ(meet(brought_), "end:75");
}

TEST_F(MachineTest, RanksWhosePeersAreGoneDoNotFinish) {
  begin();
  end_with(PeersGone{});
  EXPECT_EQ(brought_.kind, Kind::kOvertaken);
}

TEST_F(MachineTest, AFailedStartEndsTheJobOnlyOnceNoSpareTakesOver) {
  begin();
  ASSERT_EQ(crash(0, SIGKILL), "start");
  EXPECT_EQ(step(RankExited{2, 127}), "kill");
  EXPECT_EQ(step(RanksGone{.ran = false}), "give-way");
  EXPECT_EQ(run_for(5s), "");
  EXPECT_EQ(step(MustStay{}), "arrive");
  EXPECT_EQ(meet(brought_), "end:127");
}

TEST_F(MachineTest, TheFifthFailedStartTakesNoSpare) {
  restarts_ = 4;
  handed_.assign(4, Ending{Kind::kExited, 0, 127}.pack());
  begin();
  EXPECT_EQ(step(RankExited{2, 127}), "kill");
  EXPECT_EQ(step(RanksGone{.ran = false}), "arrive");
  EXPECT_EQ(meet(brought_), "end:127");
}

TEST_F(MachineTest, ANewcomerStaysIfAnOldMemberHasGivenWayForTheSameFailure) {
  restarts_ = 3;
  begin();
  end_unstarted();
  EXPECT_EQ(step(Checked{PSET_STATE_CHANGED}), "arrive");
  handed_ = {Ending{Kind::kExited, 0, 127}.pack()};
  EXPECT_EQ(meet(brought_, kOtherShape), "start");
}

TEST_F(MachineTest, AQuietExitOfAnMpiProgramIsAFailure) {
  for (const Kind kind : {Kind::kSingleton, Kind::kUnfinalized}) {
    ASSERT_EQ(meet({}), "start");
    EXPECT_EQ(step(RankFailed{kind, 2}), "kill");
    EXPECT_EQ(step(RanksGone{}), "arrive");
    EXPECT_EQ(brought_.kind, kind);
  }
}

TEST_F(MachineTest, TheFifthCrashOfAKindEndsTheJob) {
  begin();
  for (uint32_t rank = 0; rank < 4; ++rank) EXPECT_EQ(crash(rank, SIGSEGV), "start");
  EXPECT_EQ(crash(4, SIGSEGV), "end:139");
}

TEST_F(MachineTest, KillsOfDifferentRanksCountForLess) {
  begin();
  for (uint32_t rank = 0; rank < 19; ++rank) EXPECT_EQ(crash(rank, SIGKILL), "start");
  EXPECT_EQ(crash(19, SIGKILL), "end:137");
}

TEST_F(MachineTest, ACommittedCheckpointForgivesCrashes) {
  begin();
  for (checkpoint_ = 0; *checkpoint_ < 30; ++*checkpoint_) EXPECT_EQ(crash(0, SIGSEGV), "start");
}

TEST_F(MachineTest, ALongLifeForgivesOnlyOtherCrashes) {
  begin();
  for (uint32_t rank = 0; rank < 30; ++rank) {
    EXPECT_EQ(run_for(Crashes::kLongLife) + crash(rank, SIGKILL), "start");
  }
  for (int count = 1; count <= 5; ++count) {
    run_for(Crashes::kLongLife);
    EXPECT_EQ(crash(99, SIGFPE), count < 5 ? "start" : "end:136");
  }
}

TEST_F(MachineTest, AVersionThatNoLauncherAskedForExplainsAnAbort) {
  begin();
  EXPECT_EQ(step(RankFailed{Kind::kAborted, 2, 14}), "kill");
  EXPECT_EQ(step(RanksGone{}), "arrive");
  const Ending abort = brought_;
  for (const auto& [renewed, outcome] : {std::pair{false, "start"}, {true, "end:14"}}) {
    ASSERT_EQ(meet({}), "start");
    clocks_.wall_time += 1s;
    end_with(Checked{PSET_STATE_CHANGED, renewed});
    EXPECT_EQ(meet(brought_.order() < abort.order() ? brought_ : abort), outcome);
    if (!renewed) step(RanksGone{});
  }
}

TEST_F(MachineTest, AnExitCountsFromItsProgramsDeath) {
  begin();
  clocks_.wall_time += 10s;
  EXPECT_EQ(step(RankFailed{Kind::kAborted, 2, 14}), "kill");
  clocks_.wall_time += 1s;
  EXPECT_EQ(step(RankExited{3, 42, Stage::kInitialized, false, 1001ms}), "");
  EXPECT_EQ(step(RanksGone{}), "arrive");
  EXPECT_EQ(meet(brought_), "end:42");
}

TEST_F(MachineTest, RanksThatHaveBeenReplacedLoseTheirGrace) {
  begin();
  EXPECT_EQ(step(Signalled{SIGTERM}), "linger TERM CONT");
  EXPECT_EQ(step(Checked{PSET_STATE_EVICTED}), "kill");
}

TEST_F(MachineTest, RanksGetTheirGraceWhateverElseHappens) {
  begin();
  EXPECT_EQ(step(Signalled{SIGUSR1}), "USR1");
  EXPECT_EQ(step(Signalled{SIGTERM}), "linger TERM CONT");
  EXPECT_EQ(step(RankExited{2, status_for(SIGTERM)}) + step(Checked{PSET_STATE_CHANGED}), "");
  EXPECT_EQ(run_for(9s), "");
  EXPECT_EQ(run_for(1s), "kill");
  EXPECT_EQ(step(RanksGone{}), "quit:143");
}

TEST_F(MachineTest, ANodeWhoseRanksWillNotDieLeaves) {
  begin();
  EXPECT_EQ(step(Checked{PSET_STATE_CHANGED}), "kill");
  EXPECT_EQ(run_for(Machine::kTimeToDie), "say quit:1");
}

}  // namespace
}  // namespace pset::launch
