#include "agreement/coordinator.hpp"

#include <gtest/gtest.h>

#include "fixtures.hpp"

namespace pset::test {
namespace {

using namespace std::chrono_literals;

// Its first beat took 8 ms, and the next routine one is due 100 ms after the start.
class CoordinatorTest : public testing::Test {
 protected:
  void SetUp() override {
    log_.adopt(Term(1));
    coordinator_.emplace(log_, kStart, Duration());
    for (Launch& launch : tick(0ms)) {
      const Wave wave{{Incarnation(1), 1},
                      kJob,
                      NodeId(0),
                      kStart.time_since_epoch(),
                      std::move(launch.question)};
      ASSERT_EQ(coordinator_->count(kStart + 8ms, wave), std::nullopt);
    }
    ASSERT_TRUE(coordinator_->idle());
    tick(8ms);
  }

  Questions tick(Duration at) {
    Questions questions;
    coordinator_->tick(
        kStart + at, 3, [] { return Bulletin(); }, questions);
    return questions;
  }
  Beat beat(Duration at) { return std::get<Beat>(tick(at).at(0).question); }
  void ask(Duration at, bool last = false) {
    coordinator_->ask(kStart + at, ticket_ = ticket_.next(), last);
  }
  [[nodiscard]] Duration due() const { return coordinator_->deadline() - kStart; }

  MemoryDisk disk_;
  Log log_ = disk_.found(0, genesis(3));
  std::optional<Coordinator> coordinator_;
  Ticket ticket_;
};

TEST(Coordinator, BeatsAndRepeatsMoreSlowlyInALargeLaunchUntilItEnds) {
  MemoryDisk disk;
  Log log = disk.found(0, genesis(400));
  log.adopt(Term(1));
  log.note_launch(true);
  Coordinator coordinator(log, kStart, Duration());
  const auto waves_at = [&](Duration at) {
    Questions questions;
    coordinator.tick(
        kStart + at, 3, [] { return Bulletin(); }, questions);
    return questions.size();
  };
  EXPECT_EQ(waves_at(0ms), 2);
  EXPECT_EQ(coordinator.deadline(), kStart + 300ms);
  EXPECT_EQ(waves_at(300ms), 1);
  EXPECT_EQ(waves_at(600ms), 2);
  log.note_launch(false);
  EXPECT_EQ(waves_at(699ms), 0);
  EXPECT_EQ(waves_at(700ms), 1);
  EXPECT_FALSE(coordinator.must_step_down(kStart + 1799ms));
  EXPECT_TRUE(coordinator.must_step_down(kStart + 1800ms));
}

TEST(Coordinator, IsMorePatientAsSoonAsALaunchBegins) {
  MemoryDisk disk;
  Log log = disk.found(0, genesis(400));
  log.adopt(Term(1));
  const Coordinator coordinator(log, kStart, Duration());
  EXPECT_TRUE(coordinator.must_step_down(kStart + 600ms));
  log.note_launch(true);
  EXPECT_FALSE(coordinator.must_step_down(kStart + 1799ms));
}

TEST(Bulletin, IsRefusedIfItsLaunchCouldNotBe) {
  for (const Duration left : {Duration(-1), Duration(), kLaunchLasts, kLaunchLasts + Duration(1)}) {
    EXPECT_EQ(decode<Bulletin>(encode(Bulletin{.launch_left = left})).has_value(),
              left == Duration() || left == kLaunchLasts);
  }
}

TEST_F(CoordinatorTest, WaitsForMoreAsksUntilTheLastOne) {
  ask(20ms);
  EXPECT_EQ(due(), 22ms);
  ask(21ms, true);
  const Beat sent = beat(21ms);
  EXPECT_EQ(sent.ticket, Ticket(2));
  EXPECT_FALSE(sent.routine);
}

TEST_F(CoordinatorTest, AStormsBeatStandsInForARoutineOneThatIsNearlyDue) {
  ask(80ms, true);
  EXPECT_TRUE(beat(80ms).routine);
  EXPECT_EQ(due(), 180ms);
}

TEST_F(CoordinatorTest, AStormPutsOffARoutineBeatByThreeBeatTimesAtMost) {
  for (Duration at = 99ms; at < 123ms; at += 1ms) {
    ask(at);
    EXPECT_TRUE(tick(at).empty());
  }
  ask(123ms);
  EXPECT_TRUE(beat(123ms).routine);
}

}  // namespace
}  // namespace pset::test
