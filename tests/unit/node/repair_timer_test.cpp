#include "node/repair_timer.hpp"

#include <gmock/gmock.h>

namespace pset {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

const SetName kOcean{"ocean", Version(2)};

Batch departure(Cause cause = Cause::kCrashed, uint64_t epoch = 7) {
  return {{{.departed = {{{{3, 1, 1}}, cause}}, .sets = {{.set = kOcean, .epoch = Epoch(epoch)}}}}};
}

Batch meeting(const SetName& set) { return {{{.met = {{set, 1}}}}}; }

class RepairTimes : public testing::Test {
 protected:
  // Begins a round, and gives the times in its entry.
  std::vector<Duration> logged_at(Duration now) {
    const std::vector<RepairStages> repairs = decode_stages(timer_.begin_round(Time(now)));
    if (repairs.empty()) return {};
    EXPECT_EQ(repairs.size(), 1);
    EXPECT_EQ(repairs[0].epoch, Epoch(7));
    return repairs[0].times;
  }

  Directory directory_;
  RepairTimer timer_{directory_};
};

TEST_F(RepairTimes, EachEntryHasTheStagesThatHaveEnded) {
  timer_.note(Time(110ms), Verdicts{.since = Time(100ms), .silence = 500ms});
  timer_.note(Time(110ms), departure());
  EXPECT_THAT(logged_at(135ms), ElementsAre(500ms, 10ms, 0ms, 25ms));
  timer_.end_round(Time(138ms));
  timer_.end_round(Time(150ms));
  timer_.note(Time(178ms), meeting(kOcean));
  EXPECT_THAT(logged_at(178ms), ElementsAre(500ms, 10ms, 0ms, 25ms, 3ms, 40ms));
  timer_.end_round(Time(180ms));
  EXPECT_THAT(logged_at(9s), ElementsAre(500ms, 10ms, 0ms, 25ms, 3ms, 40ms, 2ms));
  timer_.end_round(Time(10s));
  EXPECT_THAT(logged_at(11s), IsEmpty());
}

TEST_F(RepairTimes, AMeetingInTheVersionsEntryEndsTheRepairWithItsCommit) {
  timer_.note(Time(100ms), departure());
  timer_.note(Time(120ms), meeting(kOcean));
  EXPECT_THAT(logged_at(120ms), ElementsAre(0ms, 0ms, 0ms, 20ms));
  timer_.end_round(Time(125ms));
  EXPECT_THAT(logged_at(1s), ElementsAre(0ms, 0ms, 0ms, 20ms, 5ms, 0ms, 0ms));
}

TEST_F(RepairTimes, ARoundUnderWayIsNotTakenForABurst) {
  EXPECT_THAT(logged_at(100ms), IsEmpty());
  timer_.end_round(Time(160ms));
  timer_.note(Time(160ms), Verdicts{.since = Time(120ms)});
  timer_.note(Time(160ms), departure());
  EXPECT_THAT(logged_at(160ms), ElementsAre(0ms, 0ms, 40ms, 0ms));
}

TEST_F(RepairTimes, AnotherSetsMeetingEndsNoRepair) {
  timer_.note(Time(100ms), departure());
  logged_at(100ms);
  timer_.end_round(Time(105ms));
  timer_.note(Time(110ms), meeting({"io", Version(1)}));
  EXPECT_THAT(logged_at(110ms), ElementsAre(0ms, 0ms, 0ms, 0ms, 5ms));
}

TEST_F(RepairTimes, ALeaveAddsNoByteToItsEntry) {
  timer_.note(Time(100ms), departure(Cause::kLeft));
  EXPECT_EQ(timer_.begin_round(Time(100ms)), std::nullopt);
}

TEST_F(RepairTimes, RepairsOfASetThatNeverMeetsAreForgotten) {
  for (uint64_t epoch = 1; epoch <= 1000; ++epoch) {
    timer_.note(Time(), departure(Cause::kCrashed, epoch));
    EXPECT_LE(decode_stages(timer_.begin_round(Time())).size(), 2);
    timer_.end_round(Time());
  }
  timer_.note(Time(), meeting(kOcean));
  EXPECT_EQ(decode_stages(timer_.begin_round(Time())).size(), 64);
}

TEST(RepairStages, MalformedRecordsAreLeftOut) {
  EXPECT_THAT(decode_stages("\xff\xff"), IsEmpty());
  EXPECT_THAT(decode_stages(encode_stages({{Epoch(1), std::vector<Duration>(8)}})), IsEmpty());
  EXPECT_THAT(decode_stages(encode_stages({{Epoch(1), {-1ms}}})), IsEmpty());
}

}  // namespace
}  // namespace pset
