#include "fence/place.hpp"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace pset::fence {
namespace {

TEST(NodesOfASet, AreThoseOfItsMembersOneByOne) {
  std::minstd_rand random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): repeatable
  ProcessTable processes;
  for (uint32_t id = 1; id < 4000;) {
    const auto count = static_cast<uint8_t>(1 + random() % (random() % 2 == 0 ? 3 : 150));
    ASSERT_TRUE(processes.attach({.first = ProcessId(id),
                                  .label = {0, id - 1},
                                  .node = NodeId(random() % 500),
                                  .count = count}));
    id += count;
  }
  for (uint32_t first = 400; first < 3000; ++first) {
    const int32_t stride = std::array{1, 1, 1, -1, 2}[random() % 5];
    const pset::Run run{first, static_cast<uint32_t>(1 + random() % 300), stride};
    std::set<NodeId> expected;
    for (const uint32_t id : expand({run}))
      expected.insert(processes.find(ProcessId(id)).value_or(ProcessRecord()).node);
    ASSERT_EQ(nodes_of(Members({run}), processes), std::vector(expected.begin(), expected.end()));
  }
}

}  // namespace
}  // namespace pset::fence
