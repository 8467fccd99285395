#include "launch/machine.hpp"

#include <gtest/gtest.h>

#include <cstring>

#include "base/overloaded.hpp"
#include "launch/process.hpp"

namespace pset::launch {
namespace {

using namespace std::chrono_literals;
using Kind = Ending::Kind;

constexpr uint64_t kShape = 1;
constexpr uint64_t kOtherShape = 2;

std::string word_for(const Effect& effect) {
  return std::visit(
      Overloaded{
          [](const StartRanks&) -> std::string { return "start"; },
          [](ReleaseRanks ranks) -> std::string { return ranks.early ? "early" : "release"; },
          [](SignalRanks ranks) -> std::string { return sigabbrev_np(ranks.signal); },
          [](KillRanks) -> std::string { return "kill"; },
          [](const Arrive&) -> std::string { return "arrive"; },
          [](Linger) -> std::string { return "linger"; },
          [](Confirm) -> std::string { return "confirm"; },
          [](const EndJob& job) { return fmt::format("end:{}", job.end.status); },
          [](const Say&) -> std::string { return "say"; },
          [](Quit quit) { return fmt::format("quit:{}", quit.status); }},
      effect);
}

// A launcher that holds ranks 2 and 3 of 4.
class MachineTest : public testing::Test {
 protected:
  std::string step(Event event) {
    std::vector<std::string> words;
    for (const Effect& effect : machine_.step(clocks_, std::move(event))) {
      if (const auto* arrive = std::get_if<Arrive>(&effect)) brought_ = arrive->ending;
      words.push_back(word_for(effect));
    }
    return fmt::to_string(fmt::join(words, " "));
  }

  std::string meet(const Ending& least, uint64_t shape = kShape) {
    const World world{.restarts = restarts_++,
                      .checkpoint = checkpoint_,
                      .shape = shape,
                      .nodes = {0, 0, 1, 1},
                      .local = {{.rank = 2}, {.rank = 3}}};
    std::string words = step(Met{world, Ending::unpack(least.pack())});
    if (words == "start") released_ = tick() == "release";
    return words;
  }

  std::string tick() { return step(Tick{{leased_until_.value_or(clocks_.now + 1h), clear_at_}}); }

  std::string run_for(Duration time) {
    std::string words;
    for (const Time end = clocks_.now + time; clocks_.now < end;) {
      clocks_.now += kTickInterval;
      words += tick();
    }
    return words;
  }

  std::string crash(uint32_t rank, int signal) {
    EXPECT_EQ(step(Checked{PSET_STATE_CHANGED}), "kill");
    EXPECT_EQ(step(RanksGone{}), "arrive");
    return meet({Kind::kSignalled, rank, static_cast<uint8_t>(status_for(signal))});
  }

  void end_with(Event event) {
    EXPECT_EQ(step(std::move(event)), "kill");
    EXPECT_EQ(step(RanksGone{}), "arrive");
  }

  void begin() { ASSERT_EQ(meet({}), "start"); }

  void end_unstarted() {
    EXPECT_EQ(step(RankExited{2, 127}), "kill");
    EXPECT_EQ(step(RanksGone{}), "");
  }

  std::string lose_lease() {
    leased_until_ = clocks_.now + 1500ms - Machine::kBriefStop;
    EXPECT_EQ(run_for(1400ms), "");
    return run_for(100ms);
  }

  Machine machine_{Policy{}};
  Clocks clocks_;
  Ending brought_;
  std::optional<Time> leased_until_;  // or else it is renewed
  Time clear_at_;
  bool released_ = false;  // at the last meeting
  uint64_t restarts_ = 0;
  std::optional<int64_t> checkpoint_;
};

TEST_F(MachineTest, RanksThatHaveEndedTheJobAreWaitedForUntilOneFails) {
  begin();
  EXPECT_EQ(step(JobEnded{.in_our_world = true, .by_program = true}), "linger CONT CONT");
  EXPECT_EQ(run_for(1h), "");
  EXPECT_EQ(step(RankExited{2, 3}), "say linger TERM CONT");
  EXPECT_EQ(step(RanksGone{}), "quit:3");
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

TEST_F(MachineTest, AQuietExitOfAnMpiProgramIsAFailure) {
  for (const auto& [stage, kind] :
       {std::pair{Stage::kLoaded, Kind::kSingleton}, {Stage::kInitialized, Kind::kUnfinalized}}) {
    ASSERT_EQ(meet({}), "start");
    EXPECT_EQ(step(RankExited{2, 0, stage}), "kill");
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

TEST_F(MachineTest, StoppedRanksGoOnOnlyOnAMajoritysWord) {
  begin();
  EXPECT_EQ(step(Checked{PSET_STATE_OUT_OF_TOUCH}), "STOP confirm");
  EXPECT_EQ(step(Checked{PSET_STATE_UNCHANGED}) + run_for(100s), "");
  EXPECT_EQ(step(Confirmed{}), "CONT");
  EXPECT_EQ(step(Checked{PSET_STATE_OUT_OF_TOUCH}), "STOP confirm");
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
  step(MpiBegan{});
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

TEST_F(MachineTest, AnOutageRestartsOnlyAWorldWithConnections) {
  begin();
  EXPECT_EQ(step(Checked{PSET_STATE_OUT_OF_TOUCH}), "STOP confirm");
  EXPECT_EQ(step(Isolated{}), "");
  EXPECT_EQ(step(Confirmed{}), "CONT");
  EXPECT_EQ(step(MpiBegan{}), "");
  clocks_.now += 30s;
  EXPECT_EQ(tick(), "STOP confirm");
  EXPECT_EQ(step(Isolated{}), "") << "the daemons wake one by one from a suspension";
  EXPECT_EQ(step(Confirmed{}), "CONT");
  EXPECT_EQ(step(Checked{PSET_STATE_OUT_OF_TOUCH}), "STOP confirm");
  EXPECT_EQ(step(Isolated{}), "kill");
  EXPECT_EQ(step(RanksGone{}), "arrive");
  EXPECT_EQ(brought_.kind, Kind::kOutOfTouch);
}

TEST_F(MachineTest, AFailureJustAfterAnOutageIsExcusedButNotForEver) {
  begin();
  const auto fail_after = [&](Duration time) {
    step(MpiBegan{});
    step(Checked{PSET_STATE_OUT_OF_TOUCH});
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

TEST_F(MachineTest, AFailureJustAfterAnInterfaceHasGoneDownIsExcused) {
  begin();
  const auto fail_after = [&](Duration time) {
    step(Flapped{});
    step(MpiBegan{});
    run_for(time);
    end_with(RankFailed{Kind::kAborted, 2, 14});
    return meet(brought_);
  };
  EXPECT_EQ(fail_after(4900ms), "start");
  EXPECT_EQ(fail_after(5s), "end:14");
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

TEST_F(MachineTest, RanksThatHaveBeenReplacedLoseTheirGrace) {
  begin();
  EXPECT_EQ(step(Signalled{SIGTERM}), "linger TERM CONT");
  EXPECT_EQ(step(Checked{PSET_STATE_EVICTED}), "kill");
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
  EXPECT_EQ(step(Checked{PSET_STATE_OUT_OF_TOUCH}), "STOP confirm");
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

TEST(Ending, FailuresAreOrderedAcrossAWrapOfTheClock) {
  constexpr Duration kWrap{int64_t{1} << 32};
  const Ending first{Kind::kAborted, 1, 42, kWrap - 50ms};
  const Ending second{Kind::kExited, 0, 7, kWrap + 50ms};
  EXPECT_LT(first.order(), second.order());
}

TEST(Ending, KeepsAWholeAbortCode) {
  for (const int32_t code : {-1, 256, INT32_MAX})
    EXPECT_EQ(Ending::unpack(Ending{Kind::kAborted, 7, code}.pack()).status, code);
}

TEST(Ending, IsReadFromALogOfFormat5) {
  // Precedence 3, 1,000 ticks, rank 7, kind 4, status 42.
  const Ending old = Ending::unpack(0x3'00003e8'00007'4'2a);
  EXPECT_EQ(std::tuple(old.kind, old.rank, old.status), std::tuple(Kind::kAborted, 7U, 42));
  EXPECT_EQ(Ending::unpack(0x4'00003e8'00007'4'2a).kind, Kind::kDisconnected);
}

TEST(Ending, TheLeastIsTheOneThatExplainsTheOthers) {
  const std::vector<Ending> ascending{{Kind::kOutOfTouch, 9, 0, 9s},
                                      {Kind::kSignalled, 9, status_for(SIGKILL), 8s},
                                      {Kind::kOvertaken, 0, 0, 9s},
                                      {Kind::kAborted, kMaxWorldSize - 1, 255, 1s},
                                      {Kind::kSignalled, 0, status_for(SIGABRT), 2s},
                                      {Kind::kExited, 0, 1, 3s},
                                      {Kind::kVanished, 0, 1, 4s},
                                      {Kind::kDisconnected, 0, 14, 0s},
                                      {Kind::kSuperseded},
                                      {Kind::kFinished},
                                      {Kind::kAbsent, kMaxWorldSize - 1, 255, 1h}};
  EXPECT_TRUE(std::ranges::is_sorted(ascending, {}, &Ending::order));
  for (const Ending& ending : ascending) {
    const Ending back = Ending::unpack(ending.pack());
    EXPECT_EQ(std::tie(back.kind, back.rank, back.status),
              std::tie(ending.kind, ending.rank, ending.status));
    EXPECT_LT(ending.pack(), PSET_NO_VALUE);
  }
}

}  // namespace
}  // namespace pset::launch
