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
        const Duration watched = now_ - began_.try_emplace(witness, watches_begin_).first->second;
        const Sample sample{Term(1), now_.time_since_epoch(), watched, direct_.test(witness),
                            close_};
        evidence_.add(now_, {.witness = witness,
                             .node = kSilent,
                             .sample = sample,
                             .hidden = hidden_.test(witness)});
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
  Time watches_begin_ = kStart;  // those that have given no word yet
  std::map<NodeId, Time> began_;
  Bitmap direct_;  // the witnesses whose words say so
  Bitmap hidden_;
  bool close_ = true;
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

class Waiver : public EvidenceTest {
 protected:
  Waiver() {
    settings_.arp_wait = kArpRetry;
    direct_ = seats({1, 2});
  }
  // Beats until the verdict, which must come within the ARP wait.
  bool keeps_the_wait() {
    const bool kept = !is_judged_within(kArpRetry + 400ms, others_, others_);
    EXPECT_TRUE(is_judged_within(200ms, others_, others_));
    return kept;
  }
};

TEST_F(Waiver, TwoDirectWatchesNeedOnlyTheRideThrough) {
  EXPECT_FALSE(is_judged_within(400ms, others_, others_));
  EXPECT_TRUE(is_judged_within(200ms, others_, others_));
}

TEST_F(Waiver, OneDirectWatchIsTooFew) {
  direct_ = seats({1});
  EXPECT_TRUE(keeps_the_wait());
}

TEST_F(Waiver, ASampleWithFewProbesDoesNotServe) {
  close_ = false;
  EXPECT_TRUE(keeps_the_wait());
}

TEST_F(Waiver, OneAnswerOnASidePathOutweighsAllSilence) {
  hidden_ = seats({3});
  EXPECT_TRUE(keeps_the_wait());
}

// The first watch may be of an earlier flap, whose end only ARP has hidden.
TEST_F(Waiver, ADirectWatchMustSpanTheRideThroughItself) {
  ASSERT_FALSE(is_judged_within(700ms, others_, seats({0, 3})));
  watches_begin_ = now_;
  EXPECT_FALSE(is_judged_within(400ms, others_, others_));
  EXPECT_TRUE(is_judged_within(100ms, others_, others_));
}

TEST_F(Waiver, AnElectionCountsOnlyIfTheLastCoordinatorWasSilentAsideToo) {
  ASSERT_FALSE(is_judged_within(300ms, others_, {}));
  evidence_.inherit({kSilent, now_ - 150ms, false});
  watches_begin_ = now_;
  EXPECT_FALSE(is_judged_within(400ms, others_, others_));
  evidence_.inherit({kSilent, watches_begin_ - 150ms, true});
  EXPECT_TRUE(evidence_.weigh(now_, all_).dead.test(kSilent));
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
