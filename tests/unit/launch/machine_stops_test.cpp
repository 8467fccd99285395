// When ranks are held or stopped, and which failures that excuses.
#include "machine_fixture.hpp"

namespace pset::launch {
namespace {

TEST_F(MachineTest, RanksRunOnThroughASlowElectionWhileTheyHaveALease) {
  begin();
  EXPECT_EQ(step(Checked{PSET_STATE_OUT_OF_TOUCH}), "");
  EXPECT_FALSE(machine_.holds_up_ranks());
}

TEST_F(MachineTest, StoppedRanksGoOnOnlyOnAMajoritysWord) {
  begin();
  EXPECT_EQ(lose_touch(), "STOP confirm");
  EXPECT_EQ(step(Checked{PSET_STATE_UNCHANGED}) + run_for(100s), "");
  EXPECT_EQ(step(Confirmed{}), "CONT");
  EXPECT_EQ(lose_touch(), "STOP confirm");
  EXPECT_EQ(step(Checked{PSET_STATE_CHANGED}), "kill");
  EXPECT_EQ(step(Confirmed{}), "");
  EXPECT_EQ(step(RanksGone{}), "arrive");
  EXPECT_EQ(brought_.kind, Kind::kOutOfTouch);
}

TEST_F(MachineTest, AWorldStartsAtTheVeryMomentThatOustedLeasesAreOver) {
  begin();
  EXPECT_TRUE(released_);
  EXPECT_EQ(step(RanksGone{}), "arrive");
  const Time over = clear_at_ = clocks_.now + 1230ms;
  EXPECT_EQ(meet({}, kOtherShape), "start");
  EXPECT_FALSE(released_);
  // A restart in that time does not cut it short, and a later entry does not lengthen it.
  EXPECT_EQ(run_for(1s) + step(Confirmed{}), "");
  end_with(Checked{PSET_STATE_CHANGED});
  EXPECT_EQ(meet(brought_, kOtherShape), "start");
  EXPECT_FALSE(released_);
  clear_at_ += 1s;
  EXPECT_EQ(run_for(200ms), "");
  EXPECT_EQ(machine_.deadline(), over);
  clocks_.now = over;
  EXPECT_EQ(tick(), "release");
}

TEST_F(MachineTest, AWorldStartsOnlyUnderItsOwnLease) {
  leased_until_ = Time();
  begin();
  EXPECT_FALSE(released_);
  EXPECT_EQ(run_for(5s) + step(Confirmed{}), "");
  leased_until_.reset();
  EXPECT_EQ(tick(), "release");
}

TEST_F(MachineTest, ALeaseThatIsRunningOutIsLookedAtBeforeItsEnd) {
  begin();
  EXPECT_EQ(machine_.deadline(), clocks_.now + kTickInterval);
  const Time end = clocks_.now + 50ms;
  leased_until_ = end;
  EXPECT_EQ(tick(), "");
  EXPECT_LT(machine_.deadline(), end);
}

TEST_F(MachineTest, ABriefStopNeedsNoMajorityAndExcusesNoFailure) {
  begin();
  leased_until_ = clocks_.now;
  EXPECT_EQ(run_for(400ms), "");
  EXPECT_TRUE(machine_.holds_up_ranks());
  leased_until_.reset();
  EXPECT_EQ(tick(), "");
  end_with(RankFailed{Kind::kAborted, 2, 7});
  EXPECT_EQ(meet(brought_), "end:7");
}

TEST_F(MachineTest, AnEarlyStartNeedsALeaseAndAnOpenGateAndHoldsTheFence) {
  machine_ = Machine(Policy{.starts_early = true});
  clear_at_ = kNever;
  begin();
  EXPECT_EQ(run_for(1s), "");
  clear_at_ = clocks_.now + 2s;
  leased_until_ = Time();
  EXPECT_EQ(run_for(1s), "");
  leased_until_.reset();
  EXPECT_EQ(run_for(900ms), "early");
  EXPECT_TRUE(machine_.holds_up_ranks());
  EXPECT_EQ(run_for(100ms), "release");
  EXPECT_EQ(run_for(1s), "");
}

TEST_F(MachineTest, RanksThatHaveStartedEarlyStopWithTheLease) {
  machine_ = Machine(Policy{.starts_early = true});
  clear_at_ = clocks_.now + 1min;
  begin();
  EXPECT_EQ(lose_lease(), "STOP confirm");
}

TEST_F(MachineTest, ANodeThatNeverGetsItsLeaseBackLeaves) {
  begin();
  for (const bool returns : {true, false}) {
    EXPECT_EQ(lose_lease(), "STOP confirm");
    EXPECT_EQ(step(Confirmed{}) + run_for(9min), "");
    if (returns) leased_until_.reset();
    EXPECT_EQ(run_for(1min), returns ? "CONT" : "say kill");
  }
  EXPECT_EQ(step(RanksGone{}), "quit:1");
}

TEST_F(MachineTest, AWorldWithConnectionsGoesOnAfterAnOutage) {
  begin();
  EXPECT_EQ(lose_lease(), "STOP confirm");
  EXPECT_EQ(step(Checked{PSET_STATE_OUT_OF_TOUCH}), "");
  EXPECT_EQ(run_for(1min), "");
  leased_until_.reset();
  EXPECT_EQ(tick(), "");
  EXPECT_EQ(step(Confirmed{}), "CONT");
}

TEST_F(MachineTest, OnlyALongSleepOfTheLauncherExcusesAFailure) {
  begin();
  const auto fail_in_sleep = [&](Duration time) {
    oversleep(time);
    EXPECT_EQ(step(RankFailed{Kind::kAborted, 2, 7}), "STOP confirm kill");
    EXPECT_EQ(step(RanksGone{}), "arrive");
    return meet(brought_);
  };
  EXPECT_EQ(fail_in_sleep(Machine::kLongStop), "start");
  EXPECT_EQ(fail_in_sleep(Machine::kLongStop - 1ms), "end:7");
}

TEST_F(MachineTest, AShortSleepOfTheLauncherHidesNoOtherNodesCause) {
  begin();
  oversleep(2s);
  EXPECT_EQ(step(Checked{PSET_STATE_OUT_OF_TOUCH}), "STOP confirm");
  end_with(Checked{PSET_STATE_CHANGED});
  EXPECT_EQ(brought_.kind, Kind::kSuperseded);
}

TEST_F(MachineTest, AFailureJustAfterAnOutageIsExcusedButNotForEver) {
  begin();
  const auto fail_after = [&](Duration time) {
    lose_touch();
    EXPECT_EQ(step(Confirmed{}), "CONT");
    run_for(time);
    end_with(RankFailed{Kind::kAborted, 2, 14});
    return meet(brought_);
  };
  for (int count = 1; count < 20; ++count) EXPECT_EQ(fail_after(1s), "start");
  EXPECT_EQ(fail_after(1s), "end:14");
}

TEST_F(MachineTest, AnotherNodesOutageDoesNotExcuseAFailureForEver) {
  begin();
  const auto fail = [&] {
    end_with(RankFailed{Kind::kAborted, 2, 14});
    return meet({Kind::kOutOfTouch});
  };
  for (int count = 1; count < 20; ++count) EXPECT_EQ(fail(), "start");
  EXPECT_EQ(fail(), "end:14");
}

TEST_F(MachineTest, TakenPortsDoNotExcuseAFailureForEver) {
  begin();
  const auto fail = [&] {
    step(RankExited{2, 14});
    step(RanksGone{.lacked_port = true});
    return meet(brought_);
  };
  for (int count = 1; count < 20; ++count) EXPECT_EQ(fail(), "start");
  EXPECT_EQ(fail(), "end:14");
}

TEST_F(MachineTest, NewCheckpointsClearTheCrashesAfterARollback) {
  checkpoint_ = 1000;
  begin();
  for (int number = 1; number < 9; ++number) {
    checkpoint_ = number;
    EXPECT_EQ(crash(0, SIGSEGV), "start");
  }
}

TEST_F(MachineTest, OnlyANewCheckpointClearsTheCrashes) {
  checkpoint_ = 5;
  begin();
  checkpoint_ = 6;
  EXPECT_EQ(crash(0, SIGSEGV), "start");
  for (int count = 1; count < 4; ++count) {
    checkpoint_ = 6 - count % 2;
    EXPECT_EQ(crash(0, SIGSEGV), "start");
  }
  EXPECT_EQ(crash(0, SIGSEGV), "end:139");
}

TEST_F(MachineTest, AFailureJustAfterAnInterfaceHasGoneDownIsExcused) {
  begin();
  const auto fail_after = [&](Duration time) {
    step(Flapped{});
    run_for(time);
    end_with(RankFailed{Kind::kAborted, 2, 14});
    return meet(brought_);
  };
  EXPECT_EQ(fail_after(4900ms), "start");
  EXPECT_EQ(fail_after(5s), "end:14");
}

TEST_F(MachineTest, RanksWhoseLeaseHasEndedNeedANewOneAndAMajoritysWord) {
  begin();
  EXPECT_EQ(lose_lease(), "STOP confirm");
  EXPECT_EQ(step(Confirmed{}), "");
  leased_until_.reset();
  EXPECT_EQ(tick(), "CONT");
  EXPECT_EQ(lose_lease(), "STOP confirm");
  leased_until_.reset();
  EXPECT_EQ(tick(), "");
  EXPECT_EQ(step(Confirmed{}), "CONT");
}

TEST_F(MachineTest, ALauncherThatSleptStopsItsRanks) {
  begin();
  clocks_.now += 30s;
  EXPECT_EQ(tick(), "STOP confirm");
  EXPECT_EQ(step(Signalled{SIGTERM}), "linger TERM");
  EXPECT_EQ(run_for(9s), "");
  EXPECT_EQ(run_for(1s), "kill");
}

TEST_F(MachineTest, RanksUseTheirGraceOnlyWhileInTouch) {
  begin();
  EXPECT_EQ(lose_lease(), "STOP confirm");
  EXPECT_EQ(step(Signalled{SIGTERM}), "linger TERM");
  leased_until_.reset();
  EXPECT_EQ(tick(), "");
  EXPECT_EQ(step(Confirmed{}), "CONT");
  EXPECT_EQ(lose_touch(), "STOP confirm");
  EXPECT_EQ(step(Confirmed{}), "CONT");
  EXPECT_EQ(step(Checked{PSET_STATE_CHANGED}), "");
  EXPECT_EQ(lose_lease(), "STOP confirm");
}

TEST_F(MachineTest, StoppedRanksGetNoGraceWithoutAMajority) {
  begin();
  EXPECT_EQ(lose_lease(), "STOP confirm");
  EXPECT_EQ(step(Signalled{SIGTERM}), "linger TERM");
  EXPECT_EQ(run_for(10s), "kill");
}

TEST_F(MachineTest, StoppedRanksOfTheJobsLastWorldGetTheirGrace) {
  begin();
  EXPECT_EQ(lose_lease(), "STOP confirm");
  EXPECT_EQ(step(JobEnded{.in_our_world = true}), "linger TERM CONT");
  clocks_.now += 1s;
  EXPECT_EQ(tick(), "");
}

TEST_F(MachineTest, StoppedRanksOfAnEarlierWorldGetNone) {
  begin();
  EXPECT_EQ(lose_lease(), "STOP confirm");
  EXPECT_EQ(step(JobEnded{}), "kill");
  EXPECT_EQ(step(RanksGone{}), "quit:0");
}

}  // namespace
}  // namespace pset::launch
