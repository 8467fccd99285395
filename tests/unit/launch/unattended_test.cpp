#include <gtest/gtest.h>

#include <random>

#include "directory/world_state.hpp"
#include "launch/policy/bad_node.hpp"
#include "launch/policy/hang_clock.hpp"
#include "launch/policy/retry_backoff.hpp"

namespace pset::launch {
namespace {

using namespace std::chrono_literals;
using Kind = Ending::Kind;

constexpr Duration kLimit = 60s;
constexpr Duration kTick = 100ms;

// The clocks of a world's launchers. A report reaches all of them at the end of its tick.
struct Launchers {
  explicit Launchers(uint32_t count) {
    for (uint32_t node = 0; node < count; ++node) clocks.emplace_back(kLimit, node, count);
  }

  // True if rank 0's launcher has declared a hang.
  bool run_for(Duration time, std::optional<size_t> stopped = std::nullopt) {
    for (; time > Duration(); time -= kTick) {
      std::vector<ProgressSeen> logged;
      for (size_t node = 0; node < clocks.size(); ++node) {
        clocks[node].pass(kTick, node != stopped);
        if (clocks[node].owes_report()) logged.push_back(clocks[node].report());
      }
      reports += logged.size();
      if (clocks[0].is_past_limit()) return true;
      for (const ProgressSeen& report : logged) {
        for (HangClock& clock : clocks) clock.note_report(report);
      }
    }
    return false;
  }

  std::vector<HangClock> clocks;
  size_t reports = 0;
};

void play_a_day_of_steps_and_pauses(unsigned most_ticks) {
  Launchers world(8);
  std::mt19937 draw(1);
  for (int step = 0; step < 1500; ++step) {
    const Duration work = (draw() % most_ticks + 1) * kTick;
    const Duration before_pause = draw() % (work / kTick) * kTick;
    ASSERT_FALSE(world.run_for(before_pause));
    ASSERT_FALSE(world.run_for(draw() % 900 * kTick, draw() % 8));
    ASSERT_FALSE(world.run_for(work - before_pause));
    world.clocks[draw() % 8].note_own_progress();
  }
  EXPECT_FALSE(world.run_for(kLimit));
  EXPECT_TRUE(world.run_for(500ms));
}

TEST(HangClock, ADayOfUnevenStepsAndPausesHasNoHangUntilProgressStops) {
  play_a_day_of_steps_and_pauses(540);
}

TEST(HangClock, StepsAsLongAsTheLimitAreNoHang) { play_a_day_of_steps_and_pauses(600); }

TEST(HangClock, FrequentShortPausesDoNotHideAHang) {
  Launchers world(3);
  bool hung = false;
  for (int pause = 0; pause < 7 && !hung; ++pause)
    hung = world.run_for(500ms, 2) || world.run_for(10s);
  EXPECT_TRUE(hung);
}

TEST(HangClock, AHundredBusyNodesLogTwoReportsForEachLimit) {
  Launchers world(100);
  for (Duration time{}; time < 10 * kLimit; time += 1s) {
    for (HangClock& clock : world.clocks) clock.note_own_progress();
    ASSERT_FALSE(world.run_for(1s));
  }
  EXPECT_EQ(world.reports, 20);
}

TEST(WorldState, KeepsTheNewestProgressAndTheLeastRunningTime) {
  WorldState state;
  state.apply(0s, WorldNote{{}, ProgressSeen{.quiet = 30s, .paused = 5s}});
  state.apply(1s, WorldNote{{}, ProgressSeen{.quiet = 34s}});
  EXPECT_EQ(state.quiet, 31s);
  EXPECT_EQ(state.paused, 3s);
}

const Ending kFailure{Kind::kExited, 0, 3};

TEST(Retries, PausesDoubleUntilTheTimeIsUp) {
  Retries retries({.limit = 2min});
  retries.note_fault();
  std::vector<int64_t> pauses;
  for (Time now; retries.excuses(kFailure, {}, now); now += retries.pause())
    pauses.push_back(retries.pause() / 1s);
  EXPECT_EQ(pauses, (std::vector<int64_t>{1, 2, 4, 8, 16, 30, 30, 30}));
  retries.note_fault();
  EXPECT_EQ(retries.pause(), 0s);
}

TEST(Retries, SwapsDoNotRenewTheTimeForEver) {
  Retries retries({.limit = 2min});
  int tries = 0;
  for (Time now; retries.note_fault(), tries < 99 && retries.excuses(kFailure, {}, now);
       now += 2min)
    ++tries;
  EXPECT_EQ(tries, 4);
}

TEST(Retries, OnlyAFailureSoonAfterAFaultIsExcused) {
  Retries retries({.limit = 2min});
  EXPECT_FALSE(retries.excuses(kFailure, 1s, {}));
  retries.note_fault();
  retries.note_progress();
  EXPECT_FALSE(retries.excuses(kFailure, 1s, {}));
  retries.note_fault();
  EXPECT_FALSE(retries.excuses({Kind::kExited, 0, 127}, 1s, {}));
  EXPECT_FALSE(retries.excuses({Kind::kAborted, 0, 0}, 1s, {}));
  EXPECT_FALSE(retries.excuses({Kind::kUnfinalized, 0, 1}, 1s, {}));
  EXPECT_TRUE(retries.excuses(kFailure, 9min, {}));
  EXPECT_FALSE(retries.excuses(kFailure, 10min, {}));
}

TEST(Suspicion, RareCrashesCountOnlyWhileAllPointToTheNode) {
  Suspicion suspicion(5);
  for (const bool here : {true, true, false, true, true}) suspicion.note(here, 1h);
  EXPECT_EQ(suspicion.reason(), "");
  suspicion.note(true, 1h);
  EXPECT_NE(suspicion.reason(), "");
}

}  // namespace
}  // namespace pset::launch
