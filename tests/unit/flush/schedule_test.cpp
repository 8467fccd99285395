#include "flush/schedule.hpp"

#include <gmock/gmock.h>

namespace pset::flush {
namespace {

using namespace std::chrono_literals;

constexpr Version kWorld{1};

// A launcher that holds every checkpoint, in a world that has flushed its first.
class ScheduleTest : public testing::Test {
 protected:
  void commit(int64_t number) { facts_.log.note_commit({{kWorld, number}, 1}); }

  template <class What>
  void take(What what) {
    const FlushNote note{facts_.log.serial, std::move(what)};
    ASSERT_TRUE(facts_.log.check(note));
    facts_.log.apply(note, kWorld);
  }

  // Lets the time pass, and does what is due then.
  std::string after(Duration time) {
    facts_.now += time;
    const auto due = schedule_.step(facts_, launcher_);
    if (std::holds_alternative<std::monostate>(due)) return "nothing";
    const auto* occasion = std::get_if<Occasion>(&due);
    occasion ? take(FlushBegun{*occasion, "word", facts_.log.open.has_value()})
             : take(FlushGivenUp());
    std::ignore = schedule_.step(facts_, launcher_);
    return facts_.log.open ? fmt::format("flush {}", facts_.log.open->commit.id.number) : "give up";
  }

  Schedule schedule_{Options()};
  Facts facts_{.world = kWorld,
               .does_world_run = true,
               .log = {.terms = FlushTerms(), .run = 1, .flushed = {kWorld, 1}}};
  Launcher launcher_{[](CheckpointId /*id*/) { return std::vector<uint32_t>{0}; }};
};

TEST_F(ScheduleTest, TheSealAfterASignalReplacesAYoungFlushOnce) {
  commit(2);
  EXPECT_EQ(after(1s), "nothing");
  launcher_.is_in_danger = true;
  EXPECT_EQ(after(0s), "flush 2");
  commit(3);
  EXPECT_EQ(after(1s), "flush 3");
  commit(4);
  EXPECT_EQ(after(1s), "nothing");
}

TEST_F(ScheduleTest, AnOlderFlushIsReplacedOnlyOnceTheRanksAreGone) {
  commit(2);
  launcher_.is_in_danger = true;
  EXPECT_EQ(after(0s), "flush 2");
  commit(3);
  EXPECT_EQ(after(Schedule::kYoungFlush + 1s), "nothing");
  launcher_.is_leaving = true;
  EXPECT_EQ(after(1s), "flush 3");
}

TEST_F(ScheduleTest, AFlushThatIsNearlyDoneIsLeftToFinish) {
  commit(2);
  launcher_.is_in_danger = true;
  EXPECT_EQ(after(0s), "flush 2");
  EXPECT_EQ(after(20s), "nothing");
  take(FlushFailed{"the folder is full"});
  EXPECT_EQ(after(2s), "flush 2");
  commit(3);
  launcher_.is_leaving = true;
  EXPECT_EQ(after(18s), "nothing");
}

TEST_F(ScheduleTest, ADebtThatWasGivenUpGetsAnotherTryAtTheEnd) {
  commit(2);
  take(FlushBegun());
  take(FlushFailed{"the folder is full"});
  take(FlushGivenUp());
  EXPECT_EQ(after(1s), "nothing");
  facts_.has_job_ended = true;
  EXPECT_EQ(after(1s), "flush 2");
}

TEST_F(ScheduleTest, ALeaverTriesAgainUntilTheLimit) {
  commit(2);
  launcher_.is_leaving = true;
  int tries = 0;
  while (after(1s) != "give up") {
    ASSERT_TRUE(schedule_.is_awaited());
    ASSERT_LT(facts_.now, Options().limit + 5s);
    if (!facts_.log.open) continue;
    take(FlushFailed{"the folder is full"});
    ++tries;
  }
  EXPECT_GE(facts_.now, Options().limit);
  EXPECT_THAT(tries, testing::AllOf(testing::Ge(10), testing::Le(40)));
  EXPECT_FALSE(schedule_.is_awaited());
}

TEST_F(ScheduleTest, AFailureThatLastsIsGivenUpOnlyAfterATryOfOnesOwn) {
  commit(2);
  facts_.lacks_ranks = true;
  EXPECT_EQ(after(0s), "flush 2");
  take(FlushFailed{"no live node has rank 0's files", true});
  EXPECT_EQ(after(5s), "nothing");
  facts_.has_job_ended = true;
  EXPECT_EQ(after(0s), "flush 2");
  take(FlushFailed{"no live node has rank 0's files", true});
  EXPECT_EQ(after(0s), "give up");
  EXPECT_EQ(after(1h), "nothing");
}

}  // namespace
}  // namespace pset::flush
