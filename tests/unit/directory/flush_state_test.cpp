#include "directory/flush_state.hpp"

#include <gmock/gmock.h>

#include <numeric>
#include <random>
#include <set>

namespace pset {
namespace {

constexpr Version kWorld{1};

class FlushStateTest : public testing::Test {
 protected:
  template <class What>
  bool take(What what, uint32_t node = 0) {
    const FlushNote note{state_.serial, std::move(what), NodeId(node)};
    const bool fits = state_.check(note).has_value();
    state_.apply(note, kWorld);
    return fits;
  }

  void commit(int64_t number, uint32_t ranks = 2) { state_.note_commit({{kWorld, number}, ranks}); }

  void fail_flush(Occasion occasion) {
    ASSERT_TRUE(take(FlushBegun{occasion, "word"}));
    ASSERT_TRUE(take(FlushFailed{"the folder is full"}));
  }

  FlushState state_{.terms = FlushTerms(), .run = 1};
};

TEST_F(FlushStateTest, ADebtStandsUntilItIsGivenUp) {
  commit(1);
  fail_flush(Occasion::kUrgent);
  EXPECT_TRUE(state_.owes());
  ASSERT_TRUE(take(FlushGivenUp()));
  EXPECT_FALSE(state_.owes());
  EXPECT_TRUE(state_.loss());
  commit(2);
  EXPECT_TRUE(state_.owes());
}

TEST_F(FlushStateTest, InAnOlderLogOneFailureAtTheEndIsFinal) {
  commit(1);
  fail_flush(Occasion::kOnlyTry);
  EXPECT_FALSE(state_.owes());
}

TEST_F(FlushStateTest, AnOlderSnapshotGetsItsTakenRanks) {
  commit(1);
  ASSERT_TRUE(take(FlushBegun()));
  ASSERT_TRUE(take(ShareClaimed{{{0, 1}}}));
  if (state_.open) state_.open->taken = {};
  state_.upgrade();
  EXPECT_FALSE(take(ShareClaimed{{{0, 2}}}, 1));
  EXPECT_TRUE(take(ShareClaimed{{{1, 1}}}, 1));
}

TEST_F(FlushStateTest, ARejectionIsADebtThatAFlushOfItsOwnPays) {
  state_.list = {{"1.1.3-30-a", 30}, {"1.1.2-20-a", 20}};
  state_.current = 30;
  ASSERT_TRUE(take(Rejection{.world = kWorld, .from = 30, .is_flushed = true}));
  EXPECT_TRUE(state_.owes());
  ASSERT_TRUE(take(FlushBegun()));
  ASSERT_TRUE(take(FlushCommitted()));
  EXPECT_FALSE(state_.owes());
  EXPECT_THAT(state_.list, testing::ElementsAre(testing::Field(&Flushed::number, 20)));
  EXPECT_EQ(state_.current, 20);
}

TEST_F(FlushStateTest, NothingLiesBeforeAPackedCheckpoint) {
  const std::vector<Flushed> list{{"3.1.2-60-a", 60}, {"2.0.1-50-a", 50}, {"1.1.2-20-a", 20}};
  EXPECT_TRUE(has_one_before(60, list));
  EXPECT_FALSE(has_one_before(50, list));
}

// The time that this test takes is what the flush costs each daemon, and some more.
TEST_F(FlushStateTest, AFlushOfTheLargestJobIsWrittenInAnyOrder) {
  constexpr uint32_t kNodes = 2500;
  constexpr uint32_t kSlots = 16;
  std::vector<uint32_t> nodes(kNodes);
  std::iota(nodes.begin(), nodes.end(), 0);
  std::ranges::shuffle(nodes, std::mt19937(kNodes));
  commit(1, kNodes * kSlots);
  ASSERT_TRUE(take(FlushBegun()));
  for (const uint32_t node : nodes)
    ASSERT_TRUE(take(ShareClaimed{{{node * kSlots, kSlots}}}, node));
  const OpenFlush excerpt = state_.excerpt_for(NodeId(nodes.back())).open.value_or(OpenFlush());
  EXPECT_EQ(excerpt.claims.size(), FlushTerms().width + 1);
  uint64_t claim = 0;
  for (const uint32_t node : nodes)
    ASSERT_TRUE(take(ShareWritten{++claim, {.ranks = {{node * kSlots, kSlots}}}}, node));
  ASSERT_TRUE(take(FlushCommitted{"checksum"}, nodes.back()));
  EXPECT_FALSE(state_.owes());
}

TEST(RankRanges, AgreesWithAPlainSet) {
  constexpr uint32_t kBound = 40;
  std::mt19937 dice(kBound);
  const auto draw = [&](uint32_t bound) { return static_cast<uint32_t>(dice() % bound); };
  RankRanges ranges;
  std::set<uint32_t> plain;
  for (int turn = 0; turn < 5000; ++turn) {
    const Runs runs{{draw(kBound), 1 + draw(6), static_cast<int32_t>(1 + draw(2))}};
    const auto has = [&](uint32_t rank) { return plain.contains(rank); };
    ASSERT_EQ(ranges.contains_any(runs), std::ranges::any_of(expand(runs), has));
    const bool adds = draw(3) != 0;
    adds ? ranges.add(runs) : ranges.remove(runs);
    for (const uint32_t rank : expand(runs))
      adds ? void(plain.insert(rank)) : void(plain.erase(rank));
    ASSERT_EQ(ranges.count(), plain.size());
    uint32_t gap = 0;
    while (has(gap)) ++gap;
    ASSERT_EQ(ranges.first_gap(), gap);
  }
}

}  // namespace
}  // namespace pset
