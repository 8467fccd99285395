#include "detector/evidence.hpp"

#include <gtest/gtest.h>

#include "../agreement/fixtures.hpp"
#include "base/arp.hpp"

namespace pset::test {
namespace {

using namespace std::chrono_literals;

// Seat 0 coordinates five, and the last one's daemon is never heard.
class EvidenceTest : public testing::Test {
 protected:
  static constexpr NodeId kSilent{4};

  // Beats until there is a verdict, or for `span`. The `witnesses` keep one watch each.
  bool is_judged_within(Duration span, const Bitmap& answering, const Bitmap& witnesses) {
    for (const Time end = now_ + span; now_ < end;) {
      now_ += 100ms;
      silence_.beat(now_, all_, true);
      silence_.heard({.alive = answering, .standing = answering});
      silence_.backed(now_, now_);
      witnesses.for_each([&](NodeId witness) {
        const Sample sample{Term(1), now_.time_since_epoch(), now_ - kStart};
        evidence_.add(now_, {.witness = witness, .node = kSilent, .sample = sample});
      });
      if (evidence_.weigh(now_, all_).dead.test(kSilent) || silence_.broken().test(kSilent))
        return true;
    }
    return false;
  }
  void kernel_answers(NodeId witness) {
    evidence_.add(now_, {.witness = witness, .node = kSilent, .ended = true});
  }

  Bitmap all_ = seats({0, 1, 2, 3, 4});
  Bitmap others_ = seats({0, 1, 2, 3});
  Time now_ = kStart;
  Settings settings_;
  Patience patience_{settings_};
  Silence silence_{settings_, patience_, now_};
  Evidence evidence_{NodeId(0), Term(1), silence_, patience_};
};

TEST_F(EvidenceTest, LostRepliesDoNotLowerTheNumberOfWitnesses) {
  EXPECT_FALSE(is_judged_within(2s, seats({0, 1}), seats({0, 1})));
  EXPECT_TRUE(is_judged_within(100ms, seats({0, 1, 2}), seats({0, 1, 2})));
}

TEST_F(EvidenceTest, WatchesThatMissedTheKernelsReturnWaitForArpsRetry) {
  settings_.arp_wait = kArpRetry;
  const Bitmap written_to = seats({0, 1, 2});
  ASSERT_FALSE(is_judged_within(400ms, others_, written_to));
  kernel_answers(NodeId(3));
  EXPECT_FALSE(is_judged_within(kArpRetry + 400ms, others_, written_to));
  EXPECT_TRUE(is_judged_within(200ms, others_, written_to));
}

TEST_F(EvidenceTest, NewWatchesNeedOnlyTheRideThroughAfterTheKernelsReturn) {
  ASSERT_FALSE(is_judged_within(400ms, others_, seats({0})));
  kernel_answers(NodeId(3));
  EXPECT_FALSE(is_judged_within(400ms, others_, seats({1, 2, 3})));
  EXPECT_TRUE(is_judged_within(100ms, others_, seats({1, 2, 3})));
}

TEST_F(EvidenceTest, AnOutageThatWasRiddenOutIsNotHeldAgainstTheDaemon) {
  ASSERT_FALSE(is_judged_within(400ms, others_, seats({1})));
  kernel_answers(NodeId(1));
  EXPECT_FALSE(is_judged_within(settings_.process_timeout - 100ms, others_, {}));
  EXPECT_TRUE(is_judged_within(200ms, others_, {}));
}

TEST_F(EvidenceTest, EndlessOutagesSpareAFrozenDaemonOnlyForOneRideThrough) {
  const Time limit = now_ + settings_.process_timeout + settings_.ride_through();
  while (now_ <= limit && !is_judged_within(400ms, others_, seats({1}))) kernel_answers(NodeId(1));
  EXPECT_LE(now_, limit);
}

}  // namespace
}  // namespace pset::test
