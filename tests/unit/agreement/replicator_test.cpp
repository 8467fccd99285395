#include "agreement/replicator.hpp"

#include <gtest/gtest.h>

#include "fixtures.hpp"

namespace pset::test {
namespace {

using namespace std::chrono_literals;

// Its first beat took 8 ms, and the next routine one is due 100 ms after the start.
class ReplicatorTest : public testing::Test {
 protected:
  void SetUp() override {
    log_.adopt(Term(1));
    replicator_.emplace(log_, patience_, kStart, Duration());
    for (NewWave& started : tick(0ms)) {
      const Wave wave{{Incarnation(1), 1},
                      kJob,
                      NodeId(0),
                      kStart.time_since_epoch(),
                      std::move(started.question)};
      ASSERT_EQ(replicator_->count(kStart + 8ms, wave), std::nullopt);
    }
    ASSERT_TRUE(replicator_->idle());
    tick(8ms);
  }

  Questions tick(Duration at) {
    Questions questions;
    replicator_->tick(
        kStart + at, 3, [](bool) { return Bulletin(); }, questions);
    return questions;
  }
  Beat beat(Duration at) { return std::get<Beat>(tick(at).at(0).question); }
  void ask(Duration at, bool last = false) {
    replicator_->ask(kStart + at, ticket_ = ticket_.next(), last);
  }
  [[nodiscard]] Duration due() const { return replicator_->deadline() - kStart; }

  MemoryDisk disk_;
  Log log_ = disk_.found(0, genesis(3));
  Patience patience_{log_.genesis().settings};
  std::optional<Replicator> replicator_;
  Ticket ticket_;
};

TEST_F(ReplicatorTest, WaitsLongerForAQuorumOnlyAfterABeatThatWasSlow) {
  EXPECT_FALSE(replicator_->must_step_down(kStart + 799ms));
  EXPECT_TRUE(replicator_->must_step_down(kStart + 808ms));
  const Wave slow{
      {Incarnation(1), 2}, kJob, NodeId(0), kStart.time_since_epoch() + 100ms, beat(100ms)};
  ASSERT_EQ(replicator_->count(kStart + 300ms, slow), std::nullopt);
  EXPECT_FALSE(replicator_->must_step_down(kStart + 1499ms));
  EXPECT_TRUE(replicator_->must_step_down(kStart + 1500ms));
}

TEST_F(ReplicatorTest, WaitsForMoreAsksUntilTheLastOne) {
  ask(20ms);
  EXPECT_EQ(due(), 22ms);
  ask(21ms, true);
  const Beat sent = beat(21ms);
  EXPECT_EQ(sent.ticket, Ticket(2));
  EXPECT_FALSE(sent.routine);
}

TEST_F(ReplicatorTest, ARoundAnswersOnlyTheAsksThatCameBeforeIt) {
  replicator_->ask(kStart + 20ms, Ticket(1), true, 0);
  replicator_->propose({});
  const Questions sent = tick(20ms);
  ASSERT_EQ(sent.size(), 1);
  replicator_->ask(kStart + 21ms, Ticket(2), true, 0);
  const auto confirmed = replicator_->count(kStart + 22ms, {.question = sent[0].question});
  EXPECT_EQ(confirmed.value_or(Confirmation()).ticket, Ticket(1));
  tick(22ms);
  EXPECT_EQ(due(), 100ms);
  EXPECT_EQ(beat(100ms).ticket, Ticket(2));
}

TEST_F(ReplicatorTest, AStormsBeatStandsInForARoutineOneThatIsNearlyDue) {
  ask(80ms, true);
  EXPECT_TRUE(beat(80ms).routine);
  EXPECT_EQ(due(), 180ms);
}

TEST_F(ReplicatorTest, AStormPutsOffARoutineBeatByThreeBeatTimesAtMost) {
  for (Duration at = 99ms; at < 123ms; at += 1ms) {
    ask(at);
    EXPECT_TRUE(tick(at).empty());
  }
  ask(123ms);
  EXPECT_TRUE(beat(123ms).routine);
}

}  // namespace
}  // namespace pset::test
