#include "directory/unfenced_nodes.hpp"

#include <gtest/gtest.h>

namespace pset {
namespace {

constexpr NodeId kNode(3);

class Unfenced : public testing::Test {
 protected:
  void oust(uint64_t entry, Cause cause) {
    unfenced.apply(Index(entry), {.ousted = Ousted{Drain{kNode}.nodes()}});
    unfenced.note_departure(kNode, cause);
  }
  void surrender(uint64_t after, uint64_t through) {
    unfenced.apply(Index(99), {.surrendered = Surrender{Index(after), Index(through), kNode}});
  }
  void fence(const NodesFenced& fenced) { unfenced.apply(Index(99), {.fenced = {fenced}}); }
  [[nodiscard]] bool is_unfenced() const { return unfenced.find(kNode).has_value(); }
  [[nodiscard]] UnfencedNode listed() const { return unfenced.all().at(0); }
  [[nodiscard]] NodesFenced due() const { return {Drain{kNode}.nodes(), listed().last}; }
  void start_launcher_with_command(NodeId node) {
    unfenced.apply(Index(99), {.status = {{NodeStake{.node = node, .fences = true}}}});
  }

  UnfencedNodes unfenced;
};

TEST_F(Unfenced, ALostNodeWithoutRanksIsNot) {
  unfenced.note_departure(kNode, Cause::kNodeSilent);
  EXPECT_FALSE(is_unfenced());
}

TEST_F(Unfenced, ADrainedNodeIsUntilItsRanksAreGoneButIsNotLost) {
  oust(5, Cause::kDrained);
  EXPECT_FALSE(listed().is_lost);
  unfenced.note_departure(kNode, Cause::kNodeSilent);
  EXPECT_TRUE(listed().is_lost);
  surrender(2, 6);
  EXPECT_FALSE(is_unfenced());
}

TEST_F(Unfenced, OnlyTheNodesThatTheEntryNamesForTheFenceAre) {
  unfenced.apply(Index(5), {.ousted = Ousted{Drain{kNode}.nodes(), {}, Bitmap()}});
  unfenced.note_departure(kNode, Cause::kNodeSilent);
  EXPECT_FALSE(is_unfenced());
}

TEST_F(Unfenced, TheJobsFirstCommandIsNotRunForTheLossesOfAnOlderLog) {
  oust(5, Cause::kNodeSilent);
  start_launcher_with_command(NodeId(0));
  EXPECT_FALSE(is_unfenced());
  oust(8, Cause::kNodeSilent);
  start_launcher_with_command(NodeId(1));
  EXPECT_TRUE(is_unfenced());
}

TEST_F(Unfenced, OnlyItsSuccessCountsOnceACommandHasBegun) {
  start_launcher_with_command(NodeId(0));
  oust(5, Cause::kNodeSilent);
  NodesFenced word = due();
  word.how = NodesFenced::How::kBegun;
  fence(word);
  surrender(2, 6);
  word.how = NodesFenced::How::kNeedless;
  fence(word);
  unfenced.note_departure(kNode, Cause::kNodeRebooted);
  EXPECT_TRUE(listed().is_being_fenced);
  fence(due());
  EXPECT_FALSE(is_unfenced());
}

TEST_F(Unfenced, ARebootedNodeIsNot) {
  start_launcher_with_command(NodeId(0));
  oust(5, Cause::kNodeRebooted);
  EXPECT_FALSE(is_unfenced());
}

TEST_F(Unfenced, ACommandCoversNoLossAfterItsStart) {
  oust(5, Cause::kNodeSilent);
  const NodesFenced first = due();
  oust(8, Cause::kNodeSilent);
  fence(first);
  EXPECT_TRUE(is_unfenced());
  fence(due());
  EXPECT_FALSE(is_unfenced());
}

TEST_F(Unfenced, ALaunchersWordCoversOnlyItsOwnRanks) {
  oust(5, Cause::kNodeDead);
  oust(8, Cause::kDrained);
  surrender(6, 9);
  EXPECT_TRUE(is_unfenced());
  surrender(2, 6);
  EXPECT_FALSE(is_unfenced());
}

}  // namespace
}  // namespace pset
