#include "launch/policy/in_place_recovery.hpp"

#include <gtest/gtest.h>

#include "base/overloaded.hpp"

namespace pset::launch {
namespace {

using Kind = Ending::Kind;
constexpr RequestId kOurs(1);

std::string word_for(const Event& event) {
  return std::visit(
      Overloaded{[](const RankExited& exited) { return fmt::format("exited:{}", exited.rank); },
                 [](const RankFailed& failed) { return fmt::format("failed:{}", failed.rank); },
                 [](const Unfit& unfit) { return fmt::format("leave:{}", unfit.status); },
                 [](const JobEnded& end) -> std::string {
                   return end.by_program && end.in_our_world ? "let-finish" : "stop";
                 },
                 [](const Checked&) -> std::string { return "evicted"; },
                 [](const auto&) -> std::string { return "other"; }},
      event);
}

// Node 1, whose ranks 2 and 3 are processes 3 and 4.
class InPlaceMachineTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(effects(), "ask");
    ASSERT_EQ(learn({.outcomes = {{.request = kOurs, .block = Block{NodeId(1), {{2, 2}}}}}}),
              "start");
  }

  void attach() {
    Change change;
    for (const uint32_t rank : {2, 3}) {
      change.attached.push_back({RequestId(rank), ProcessId(rank + 1), NodeId(1), {0, rank}});
    }
    ASSERT_EQ(learn(change), "");
    machine_.find_seats([](ProcessId id) { return InPlaceMachine::Seat{id.value - 1}; }, true);
  }

  std::string effects() {
    std::vector<std::string> words;
    for (const InPlaceMachine::Effect& effect : machine_.take_effects()) {
      std::visit(Overloaded{[&](const Event& event) { words.push_back(word_for(event)); },
                            [&](const InPlaceMachine::AskForBlock&) { words.emplace_back("ask"); },
                            [&](const InPlaceMachine::StartBlock&) { words.emplace_back("start"); },
                            [&](const InPlaceMachine::Loss& loss) {
                              words.push_back(fmt::format("loss:{}", loss.end.status));
                            },
                            [&](const EndJob& job) {
                              words.push_back(fmt::format("end:{}", job.end.status));
                            },
                            [&](InPlaceMachine::LeaveFor rank) {
                              words.push_back(fmt::format("leave-for:{}", rank.number));
                            },
                            [](const Say&) {}},
                 effect);
    }
    return fmt::to_string(fmt::join(words, " "));
  }

  std::string learn(const Change& change) { return machine_.learn({}, change, kOurs), effects(); }
  std::string take(Event event) { return machine_.take(std::move(event)), effects(); }
  std::string arrive(const Ending& ending) { return machine_.arrive({}, ending), effects(); }
  std::string depart(Cause of_rank_2, Cause of_rank_3) {
    return learn({.departed = {{{{3, 1}}, of_rank_2}, {{{4, 1}}, of_rank_3}}});
  }
  // Another launcher reports an exit with 7.
  std::string hear(uint32_t node, uint64_t version) {
    const BlockFailure failure{
        Ending{Kind::kExited, node, 7}.pack(), "a rank", {}, Version(version)};
    return learn({.outcomes = {{.block = Block{NodeId(node), {}, encode(failure)}}}});
  }

  InPlaceMachine machine_{4, {.max_crashes = 3}};
};

TEST_F(InPlaceMachineTest, ACrashKillsTheNeighboursOnlyOnceTheLogHasPutThemOut) {
  attach();
  EXPECT_EQ(take(RankExited{2, 139}), "");
  EXPECT_EQ(depart(Cause::kCrashed, Cause::kNeighbour), "exited:2");
  EXPECT_EQ(arrive({Kind::kSignalled, 2, 139}), "ask");
}

TEST_F(InPlaceMachineTest, AnEvictedNeighboursStatusIsNotTakenForTheCause) {
  attach();
  EXPECT_EQ(depart(Cause::kCrashed, Cause::kNeighbour), "");
  EXPECT_EQ(take(RankExited{3, 1}), "");
  EXPECT_EQ(take(RankExited{2, 7}), "exited:2");
}

TEST_F(InPlaceMachineTest, RanksThatWereReplacedInASilenceAreKilledAndNeverFinish) {
  attach();
  EXPECT_EQ(depart(Cause::kNodeSilent, Cause::kNodeSilent), "evicted evicted");
  EXPECT_EQ(take(JobEnded{.in_our_world = true}), "stop");
}

TEST_F(InPlaceMachineTest, AnExitBeforeAttachingEndsTheJob) {
  EXPECT_EQ(take(RankExited{2, 2}), "exited:2");
  EXPECT_EQ(arrive({Kind::kExited, 2, 2}), "end:2");
}

TEST_F(InPlaceMachineTest, AnExitWith0InMpiBeforeAttachingIsALeave) {
  EXPECT_EQ(take(RankExited{2, 0, Stage::kInitialized}), "leave-for:2");
}

TEST_F(InPlaceMachineTest, ALauncherWhoseRanksHaveLeftStaysUntilTheJobEnds) {
  attach();
  EXPECT_EQ(depart(Cause::kLeft, Cause::kLeft), "");
  EXPECT_EQ(take(RankExited{2, 5}), "loss:5");
  EXPECT_EQ(take(RankExited{3, 0}), "");
  EXPECT_EQ(arrive({Kind::kFinished}), "");
}

TEST_F(InPlaceMachineTest, AnAbortWith0AfterLeavingIsALoss) {
  attach();
  EXPECT_EQ(depart(Cause::kLeft, Cause::kLeft), "");
  EXPECT_EQ(take(RankFailed{Kind::kAborted, 2, 0}), "loss:1");
}

TEST_F(InPlaceMachineTest, AKillOfMembersThatTheEndOvertakesIsALoss) {
  attach();
  EXPECT_TRUE(machine_.spare_leavers().empty());
  EXPECT_EQ(take(JobEnded{.in_our_world = true}), "loss:137 loss:137 let-finish");
}

TEST_F(InPlaceMachineTest, ALeaveThatOurKillOvertakesIsALoss) {
  attach();
  EXPECT_TRUE(machine_.spare_leavers().empty());
  EXPECT_EQ(arrive({Kind::kServerLost, 2, 1}), "ask");
  EXPECT_EQ(depart(Cause::kCrashed, Cause::kLeft), "loss:137");
}

TEST_F(InPlaceMachineTest, AKillBeforeAttachingOnlyRestartsTheNode) {
  EXPECT_EQ(arrive({Kind::kSignalled, 2, 137}), "ask");
}

TEST_F(InPlaceMachineTest, ADeathThatTheEndOvertakesIsALoss) {
  attach();
  EXPECT_EQ(take(RankExited{2, 137}), "");
  EXPECT_EQ(take(JobEnded{.in_our_world = true}), "loss:137 let-finish");
  EXPECT_EQ(take(RankExited{3, 0}), "");
}

TEST_F(InPlaceMachineTest, AFailureOnManyNodesAtOnceCountsOnce) {
  for (const uint64_t version : {1, 2}) {
    for (uint32_t node = 2; node < 9; ++node) EXPECT_EQ(hear(node, version), "");
  }
  EXPECT_EQ(hear(2, 2), "end:7");
}

TEST_F(InPlaceMachineTest, OnlyAGreaterValueAtAMeetingClearsTheCount) {
  uint64_t version = 0;
  const auto fail_after = [&](int64_t value) {
    learn({.met = {{{"world", Version(++version)}, 1, value}}});
    return hear(2, version);
  };
  for (const int64_t value : {10, 10, 20, 20}) EXPECT_EQ(fail_after(value), "");
  EXPECT_EQ(fail_after(10), "end:7");
}

TEST_F(InPlaceMachineTest, ACheckpointInMemoryThatIsSealedAgainDoesNotClearTheCount) {
  for (uint64_t version = 1; version <= 5; ++version) {
    learn({.in_memory = MemoryCheckpoint{.id = {Version(version), version < 3 ? 10 : 20}}});
    ASSERT_EQ(hear(2, version), version == 5 ? "end:7" : "");
  }
}

}  // namespace
}  // namespace pset::launch
