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
  [[nodiscard]] bool is_unfenced() const { return unfenced.nodes().test(kNode); }

  UnfencedNodes unfenced;
};

TEST_F(Unfenced, ALostNodeWithoutRanksIsNot) {
  unfenced.note_departure(kNode, Cause::kNodeSilent);
  EXPECT_FALSE(is_unfenced());
}

TEST_F(Unfenced, ADrainedNodeIsOnlyIfItIsLostBeforeItsRanksAreGone) {
  oust(5, Cause::kDrained);
  EXPECT_FALSE(is_unfenced());
  unfenced.note_departure(kNode, Cause::kNodeSilent);
  EXPECT_TRUE(is_unfenced());
}

TEST_F(Unfenced, ACommandCoversNoLossAfterItsStart) {
  oust(5, Cause::kNodeSilent);
  const NodesFenced first = unfenced.due();
  oust(8, Cause::kNodeSilent);
  fence(first);
  EXPECT_TRUE(is_unfenced());
  fence(unfenced.due());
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
