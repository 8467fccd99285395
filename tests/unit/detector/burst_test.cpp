#include <gtest/gtest.h>

#include "../agreement/fixtures.hpp"
#include "detector/burst.hpp"

namespace pset::test {
namespace {

using namespace std::chrono_literals;
using Ids = std::vector<uint32_t>;

// Each thousand ids are a set, but the first thousand are spares.
class Bursts : public testing::Test {
 protected:
  static std::vector<std::string> sets_of(ProcessId process) {
    if (process.value < 1000) return {};
    return {std::to_string(process.value / 1000)};
  }

  void die(Duration at, uint32_t id) { burst_.add(kStart + at, {ProcessId(id)}); }
  std::optional<Ids> take(Duration at, Burst::Signs signs = {}) {
    const auto deaths = burst_.take(kStart + at, signs);
    if (!deaths) return std::nullopt;
    Ids ids;
    for (const Death& death : *deaths) ids.push_back(death.process.value);
    return ids;
  }
  // Set 1 has had two publications, and holds 1003 from 100 ms on.
  void begin_burst() {
    die(0ms, 1001);
    ASSERT_EQ(take(0ms), Ids{1001});
    die(1ms, 1001);
    die(1ms, 1002);
    ASSERT_FALSE(take(10ms));
    ASSERT_EQ(burst_.deadline(kStart + 10ms), kStart + 11ms);
    ASSERT_EQ(take(11ms, {.suspects = true}), Ids{1002});
    die(100ms, 1003);
  }

  Burst burst_{Settings(), sets_of};
};

TEST_F(Bursts, AfterTwoQuickPublicationsTheRestWaitForQuiet) {
  begin_burst();
  die(200ms, 1004);
  EXPECT_FALSE(take(499ms));
  EXPECT_EQ(take(500ms), (Ids{1003, 1004}));
  die(501ms, 1005);
  EXPECT_EQ(take(501ms), Ids{1005});
}

TEST_F(Bursts, OneSetsBurstHoldsUpNoOtherSetAndNoDeadSpareStaysBehind) {
  begin_burst();
  die(105ms, 7);
  EXPECT_FALSE(take(105ms));
  die(110ms, 2001);
  EXPECT_EQ(take(110ms, {.suspects = true}), (Ids{7, 2001}));
  EXPECT_EQ(take(400ms), Ids{1003});
}

TEST_F(Bursts, ABurstWaitsForSilentNodesButNotPastTheLimit) {
  begin_burst();
  EXPECT_FALSE(take(3099ms, {.suspects = true}));
  EXPECT_EQ(take(3100ms, {.suspects = true}), Ids{1003});
}

TEST_F(Bursts, ACrashLoopIsPublishedJustAfterADeathAndWithinTheLimit) {
  for (const Duration gap : {70ms, 100ms, 151ms, 299ms}) {
    Burst burst(Settings(), sets_of);
    int publications = 0;
    for (Duration at = 0ms; at < 11s; at += 1ms) {
      if (at % gap == 0ms) burst.add(kStart + at, {ProcessId(1000 + at / gap)});
      if (!burst.take(kStart + at, {.suspects = true}) || ++publications <= 2) continue;
      EXPECT_EQ(at % gap, 10ms) << gap.count();
      EXPECT_LE(kStart + at - burst.taken_since(), 3s) << gap.count();
    }
    EXPECT_EQ(publications, 5) << gap.count();
  }
}

TEST_F(Bursts, DeathsAQuarterOfABeatApartShareTheFirstVersion) {
  burst_.note_beat(800us);
  die(0ms, 1001);
  EXPECT_FALSE(take(0ms));
  die(100us, 1002);
  EXPECT_EQ(burst_.deadline(kStart + 100us), kStart + 300us);
  EXPECT_EQ(take(300us), (Ids{1001, 1002}));
  EXPECT_EQ(burst_.taken_since(), kStart);
}

TEST_F(Bursts, ASlowBeatHoldsAFirstDeathForOneMillisecond) {
  burst_.note_beat(400ms);
  die(0ms, 1001);
  EXPECT_FALSE(take(999us));
  EXPECT_EQ(take(1ms), Ids{1001});
}

TEST_F(Bursts, ACrowdThatDiesAtOnceGoesOutAtOnce) {
  for (uint32_t id = 1000; id < 3000; ++id) die(0ms, id);
  EXPECT_EQ(take(0ms).value_or(Ids()).size(), 2000U);
}

TEST_F(Bursts, ADeathIsTakenAgainAfterARoundThatSparedIt) {
  burst_.add(kStart, {ProcessId(1001), Cause::kFrozen});
  ASSERT_EQ(take(0ms), Ids{1001});
  burst_.end_round();
  die(1s, 1001);
  EXPECT_EQ(take(1s), Ids{1001});
}

TEST_F(Bursts, AVerdictIsHeldWhileOtherNodesAreLateButNotPastTheLimit) {
  EXPECT_FALSE(take(0ms, {.judged = true, .suspects = true}));
  EXPECT_FALSE(take(2999ms, {.judged = true, .suspects = true}));
  EXPECT_TRUE(take(3s, {.judged = true, .suspects = true}));
  EXPECT_TRUE(take(3001ms, {.judged = true}));
}

}  // namespace
}  // namespace pset::test
