#include "directory/commit_rows.hpp"

#include <gtest/gtest.h>

#include "directory/scope.hpp"

namespace pset {
namespace {

Change commit_of(uint32_t value) {
  return {.outcomes = {{RequestId(value)}},
          .author = ProcessId(value % 2),
          .kept = Keep{{"ocean", Version(1)}, value},
          .origin = value % 2 == 0 ? std::optional(NodeId(value)) : std::nullopt};
}

TEST(CommitRows, EachRunIsFoldedAndComesBackAsItWas) {
  const Change meeting{.met = {{{"ocean", Version(1)}, 2}}};
  const Batch batch{{commit_of(1), commit_of(2), commit_of(3), meeting, commit_of(4), meeting,
                     commit_of(5), commit_of(6)}};
  const Batch folded = decode<Batch>(encode(fold_commits(batch))).value();
  EXPECT_EQ(folded.changes.size(), 5U);
  EXPECT_EQ(encode(unfold_commits(folded)), encode(batch));
}

TEST(CommitRows, AnEntryThatProcessesGetAbridgedIsLeftAlone) {
  const Batch batch{{commit_of(1), commit_of(2), {.enlisted = {{ProcessId(7), ProcessId(1)}}}}};
  EXPECT_EQ(encode(fold_commits(batch)), encode(batch));
}

TEST(Scope, AChangeWithAnyOtherPartMayConcernEverybody) {
  Change change = commit_of(1);
  EXPECT_TRUE(is_confined(change));
  change.hold = Hold{};
  EXPECT_FALSE(is_confined(change));
}

}  // namespace
}  // namespace pset
