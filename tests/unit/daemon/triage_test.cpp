#include "daemon/triage.hpp"

#include <gtest/gtest.h>

namespace pset {
namespace {

using enum Haste;

constexpr Arc kLeaf{7, 8};

Message down(uint64_t number, Question question, Arc arc) {
  Wave wave{.id = {Incarnation(1), number}, .question = std::move(question)};
  return {JobId(1), Down{std::make_shared<const Wave>(std::move(wave)), arc}};
}

Message reply(uint64_t number, uint32_t seats) {
  Up up{{Incarnation(1), number}};
  for (uint32_t seat = 0; seat < seats; ++seat) up.tally.alive.set(NodeId(seat));
  return {JobId(1), std::move(up)};
}

TEST(Triage, EveryTripOfARepairIsWorthACopy) {
  Triage triage;
  triage.note_received(down(1, Append{}, kLeaf));
  triage.note_received(down(2, Beat{}, kLeaf));
  EXPECT_EQ(triage.haste_of({JobId(1), Upward{.deaths = {Death{}}, .number = 1}}), kAlways);
  EXPECT_EQ(triage.haste_of({JobId(1), Upward{.arrivals = {Arrival{}}, .number = 2}}), kAlways);
  EXPECT_EQ(triage.haste_of(down(1, Append{}, kLeaf)), kAlways);
  EXPECT_EQ(triage.haste_of(reply(1, 1)), kAlways);
  EXPECT_EQ(triage.haste_of(down(3, Decision{}, kLeaf)), kAlways);
}

TEST(Triage, ALargeJobsLeavesAreWatchedOnlyInARoundThatIsRepeated) {
  Triage triage;
  const Append first{{.entries = {std::make_shared<const Entry>()}}};
  triage.note_received(down(1, first, kLeaf));
  triage.note_received(down(2, Append{}, kLeaf));
  for (const bool large : {false, true}) {
    EXPECT_EQ(triage.haste_of(down(1, first, kLeaf), large), large ? kNone : kAlways);
    EXPECT_EQ(triage.haste_of(reply(1, 1), large), large ? kNone : kAlways);
    EXPECT_EQ(triage.haste_of(down(1, first, kWholeRing), large), kAlways);
    EXPECT_EQ(triage.haste_of(reply(1, 2), large), kAlways);
    EXPECT_EQ(triage.haste_of(down(2, Append{}, kLeaf), large), kAlways);
    EXPECT_EQ(triage.haste_of(reply(2, 1), large), kAlways);
  }
}

TEST(Triage, BeatsAreCopiedOnlyUnderLossAndALeafsOnlyUnderHeavyLoss) {
  Triage triage;
  triage.note_received(down(1, Beat{}, kWholeRing));
  EXPECT_EQ(triage.haste_of(down(1, Beat{}, kWholeRing)), kUnderLoss);
  EXPECT_EQ(triage.haste_of(reply(1, 2)), kUnderLoss);
  EXPECT_EQ(triage.haste_of(down(1, Beat{}, kLeaf)), kUnderHeavyLoss);
  EXPECT_EQ(triage.haste_of(reply(1, 1)), kUnderHeavyLoss);
}

TEST(Triage, ReadsAreNeverCopied) {
  Triage triage;
  const Message beat = down(1, Beat{.routine = false}, kWholeRing);
  triage.note_received(beat);
  EXPECT_EQ(triage.haste_of({JobId(1), Upward{.ask = Ask{}}}), kNone);
  EXPECT_EQ(triage.haste_of(beat), kNone);
  EXPECT_EQ(triage.haste_of(reply(1, 2)), kNone);
}

}  // namespace
}  // namespace pset
