#include "wire/copier.hpp"

#include <gmock/gmock.h>

namespace pset {
namespace {

using namespace std::chrono_literals;

class Copiers : public testing::Test {
 protected:
  void write(std::string_view bytes, Haste haste = Haste::kAlways) {
    copier_.wrote(bytes);
    if (haste != Haste::kNone) copier_.watch(now_, 2ms, haste);
  }

  // What is copied at the deadline, as OFFSET:BYTES.
  std::string next_copy(size_t unacknowledged) {
    now_ = copier_.deadline();
    copier_.note_unacknowledged(unacknowledged);
    const std::optional<LinkSlice> copy = copier_.take(now_);
    return copy ? std::to_string(copy->offset) + ":" + std::string(copy->bytes) : "";
  }

  // With its headers, each of these takes 1,000 bytes.
  int copies_of_lost_messages(int messages, Haste haste) {
    int copies = 0;
    for (; messages > 0; --messages) {
      write(std::string(940, 'x'), haste);
      copies += next_copy(940).empty() ? 0 : 1;
      copier_.note_unacknowledged(0);
    }
    return copies;
  }

  const Time start_{1h};
  Time now_ = start_;
  Copier copier_;
};

TEST_F(Copiers, WhatIsAcknowledgedOrNotWatchedNeedsNoCopyOrTimer) {
  write("beat", Haste::kNone);
  EXPECT_EQ(copier_.deadline(), kNever);
  write("alarm");
  write("beat", Haste::kNone);
  EXPECT_EQ(next_copy(4), "");
  EXPECT_EQ(copier_.deadline(), kNever);
}

TEST_F(Copiers, ACopyBeginsAtTheFirstUnacknowledgedByte) {
  copier_.wrote_unseen(100);
  write("old,beat,", Haste::kNone);
  write("alarm");
  EXPECT_EQ(next_copy(10), "104:beat,alarm");
}

TEST_F(Copiers, TriesBackOffAndEnd) {
  write("alarm");
  for (const Duration time : {2ms, 6ms, 14ms, 30ms}) {
    EXPECT_EQ(next_copy(5), "0:alarm");
    EXPECT_EQ(now_, start_ + time);
  }
  EXPECT_EQ(copier_.deadline(), kNever);
}

TEST_F(Copiers, EachMessageHasItsOwnWait) {
  write("1");
  now_ += 1ms;
  write("2");
  EXPECT_EQ(copier_.deadline(), start_ + 2ms);
  EXPECT_EQ(next_copy(1), "");
  EXPECT_EQ(copier_.deadline(), start_ + 3ms);
  EXPECT_EQ(next_copy(1), "1:2");
  write("3");
  EXPECT_EQ(copier_.deadline(), start_ + 5ms);
  EXPECT_EQ(next_copy(2), "1:23");
}

TEST_F(Copiers, NothingIsCopiedBehindALongQueueOrAFilesBytes) {
  for (int count = 0; count < 100; ++count) write(std::string(1000, 'x'));
  EXPECT_EQ(next_copy(Copier::kMostBytes + 1), "");
  write("alarm");
  EXPECT_THAT(next_copy(Copier::kMostBytes), testing::EndsWith("xalarm"));
  copier_.wrote_unseen(1);
  write("alarm");
  EXPECT_EQ(next_copy(6), "");
  EXPECT_EQ(copier_.deadline(), kNever);
}

TEST_F(Copiers, ALinkCopiesItsBurstAndThenFourKilobytesASecond) {
  EXPECT_NEAR(copies_of_lost_messages(5000, Haste::kAlways), 16 + 4 * 10, 1);
  EXPECT_EQ(now_, start_ + 10s);
}

TEST_F(Copiers, BeatsLeaveHalfOfTheBudgetForRepairs) {
  EXPECT_EQ(copies_of_lost_messages(20, Haste::kUnderLoss), 8);
  EXPECT_EQ(copies_of_lost_messages(20, Haste::kAlways), 8);
}

TEST(LossMemories, LossShortensTheWaitAndHasBeatsWatchedForAWhile) {
  const Time now(1h);
  LossMemory memory;
  memory.note_loss(now);
  EXPECT_EQ(memory.wait_for(now, Haste::kAlways), 2ms);
  EXPECT_EQ(memory.wait_for(now, Haste::kUnderLoss), 2ms);
  EXPECT_FALSE(memory.wait_for(now, Haste::kNone));
  EXPECT_EQ(memory.wait_for(now + LossMemory::kLasts, Haste::kAlways), 16ms);
  EXPECT_FALSE(memory.wait_for(now + LossMemory::kLasts, Haste::kUnderLoss));
}

TEST(LossMemories, OnlyHeavyLossHasALeafsBeatsWatched) {
  LossMemory memory;
  const Time now(1h);
  memory.note_loss(now);
  EXPECT_EQ(memory.wait_for(now, Haste::kUnderHeavyLoss), std::nullopt);
  memory.note_heavy_loss(now);
  EXPECT_EQ(memory.wait_for(now, Haste::kUnderHeavyLoss), 2ms);
  EXPECT_EQ(memory.wait_for(now + LossMemory::kLasts, Haste::kUnderHeavyLoss), std::nullopt);
}

TEST(LossMemories, SlowBeatsLengthenTheWaitUpToALimit) {
  const Time now(1h);
  LossMemory memory;
  memory.note_beat_time(5ms);
  EXPECT_EQ(memory.wait_for(now, Haste::kAlways), 40ms);
  memory.note_loss(now);
  EXPECT_EQ(memory.wait_for(now, Haste::kAlways), 5ms);
  memory.note_beat_time(1s);
  EXPECT_EQ(memory.wait_for(now, Haste::kAlways), 8ms);
}

TEST(LossMemories, OnlyAWaitUnderTcpsOwnDelayAsksForAPromptAcknowledgement) {
  const Time now(1h);
  LossMemory memory;
  memory.note_beat_time(5ms);
  EXPECT_EQ(memory.kind_for(now, Haste::kAlways), FrameKind::kWatched);
  EXPECT_EQ(memory.kind_for(now, Haste::kUnderLoss), FrameKind::kPlain);
  memory.note_beat_time(6ms);
  EXPECT_EQ(memory.kind_for(now, Haste::kAlways), FrameKind::kPlain);
  memory.note_report(now);
  EXPECT_EQ(memory.kind_for(now, Haste::kAlways), FrameKind::kWatched);
  memory.note_loss(now);
  EXPECT_EQ(memory.kind_for(now, Haste::kAlways), FrameKind::kWatchedAfterLoss);
}

TEST(LossMemories, APeersReportShortensTheWaitAndIsNotPassedOn) {
  const Time now(1h);
  LossMemory memory;
  memory.note_report(now);
  EXPECT_EQ(memory.wait_for(now, Haste::kAlways), 2ms);
  EXPECT_FALSE(memory.has_seen_loss(now));
}

}  // namespace
}  // namespace pset
