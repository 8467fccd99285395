#include "launch/affinity/binding.hpp"

#include <gmock/gmock.h>

#include <cstdlib>

#include "base/runs.hpp"
#include "support/results.hpp"

namespace pset::launch {
namespace {

using testing::ElementsAre;

// Two NUMA nodes of four cores. As Linux numbers them, CPUs n and n + 8 are one core's threads.
class BinderTest : public testing::Test {
 protected:
  BinderTest() { setenv("HWLOC_SYNTHETIC", "pack:2 numa:1 core:4 pu:2(indexes=2*8:1*2)", 1); }
  ~BinderTest() override { unsetenv("HWLOC_SYNTHETIC"); }

  [[nodiscard]] Result<Binder> open(uint32_t slots) const {
    return Binder::open(policy_, part_, slots, expand(parse_ranges(allowed_).value()));
  }

  [[nodiscard]] std::vector<std::string> cpus_of(uint32_t ranks) const {
    const Binder binder = open(0).value();
    std::vector<std::string> lists(ranks);
    for (uint32_t at = 0; at < ranks; ++at)
      lists[at] = binder.variables_for(at, ranks)[kCpusVariable];
    return lists;
  }

  BindPolicy policy_;
  MachinePart part_;
  std::string allowed_ = "0-15";
};

TEST_F(BinderTest, RanksGetEqualSharesOfWholeCores) {
  EXPECT_THAT(cpus_of(2), ElementsAre("0,1,2,3,8,9,10,11", "4,5,6,7,12,13,14,15"));
  EXPECT_THAT(cpus_of(3), ElementsAre("0,1,8,9", "2,3,10,11", "5,6,13,14"));
}

TEST_F(BinderTest, MoreRanksThanCoresGetThreadsAndMoreThanThreadsAreNotBound) {
  allowed_ = "2-3,10-11";
  EXPECT_THAT(cpus_of(2), ElementsAre("2,10", "3,11"));
  EXPECT_THAT(cpus_of(4), ElementsAre("2", "10", "3", "11"));
  EXPECT_THAT(cpus_of(5), testing::Each(""));
}

TEST_F(BinderTest, AGivenNumberOfCoresIsSpreadOverTheNodeAndSetsItsSlots) {
  policy_.cpus_per_rank = 2;
  EXPECT_THAT(cpus_of(2), ElementsAre("0,1,8,9", "4,5,12,13"));
  EXPECT_EQ(open(0)->usual_slots(), 8);
  EXPECT_EQ(cpus_of(8).back(), "7,15");
  EXPECT_ERROR(open(9), "--cpus-per-rank 2 needs 18 for a node's slots, but it has 16");
}

TEST_F(BinderTest, NumaWidensAShareToWhatTheLauncherHasOfItsNumaNodes) {
  policy_.bind = Bind::kNuma;
  allowed_ = "2-5";
  EXPECT_THAT(cpus_of(4), ElementsAre("2,3", "2,3", "4,5", "4,5"));
}

TEST_F(BinderTest, NoneBindsNobody) {
  policy_.bind = Bind::kNone;
  EXPECT_THAT(cpus_of(2), ElementsAre("", ""));
}

TEST_F(BinderTest, NoTwoRanksOfPretendNodesShareACpu) {
  for (uint32_t nodes = 1; nodes <= 6; ++nodes) {
    for (uint32_t ranks = 1; ranks <= 3; ++ranks) {
      std::set<uint32_t> taken;
      // The last was added later.
      for (part_ = {0, nodes}; part_.index <= nodes; ++part_.index) {
        for (const std::string& list : cpus_of(ranks)) {
          if (list.empty()) continue;
          for (const uint32_t cpu : expand(parse_ranges(list).value())) {
            EXPECT_TRUE(taken.insert(cpu).second) << nodes << " nodes of " << ranks;
          }
        }
      }
      EXPECT_EQ(taken.empty(), ranks > 2 * (8 / nodes));
    }
  }
}

}  // namespace
}  // namespace pset::launch
