#include "planning/merge_change.hpp"

#include <gtest/gtest.h>

namespace pset {
namespace {

TEST(MergeChange, KeepsEveryFieldOfAPart) {
  const Change part{
      .delay = Duration(7), .skip = VersionSkip{Version(9)}, .leases_over = LeasesOver()};
  Change change;
  merge(change, part);
  EXPECT_EQ(encode(change), encode(part));
}

TEST(MergeChange, JoinsListsAndKeepsWhatALaterPartLeavesOut) {
  Change change{.departed = {{{{1, 2, 1}}, Cause::kCrashed}}, .author = ProcessId(4)};
  merge(change, {.departed = {{{{3, 1, 1}}, Cause::kCrashed}}});
  ASSERT_EQ(change.departed.size(), 1);
  EXPECT_EQ(expand(change.departed[0].processes), std::vector<uint32_t>({1, 2, 3}));
  EXPECT_EQ(change.author, ProcessId(4));
}

}  // namespace
}  // namespace pset
