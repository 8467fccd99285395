#include "node/version_skip.hpp"

#include <gtest/gtest.h>

#include <set>

namespace pset::test {
namespace {

TEST(VersionSkip, AClockThatIsSetBackRepeatsNoSkip) {
  std::set<uint64_t> rows;
  for (uint64_t start = 1; start <= 1000; ++start)
    ASSERT_TRUE(rows.insert(skip_versions(Incarnation(start), Term(7)).beyond.value).second);
}

TEST(VersionSkip, IsAMultipleOfAMillionThatADoubleHolds) {
  for (uint64_t term = 1; term <= 1000; ++term) {
    const uint64_t beyond = skip_versions(Incarnation(7), Term(term)).beyond.value;
    ASSERT_EQ(beyond % 1'000'000, 0);
    ASSERT_GT(beyond, uint64_t{1} << 46);
    ASSERT_LT(beyond, uint64_t{1} << 53);
  }
}

}  // namespace
}  // namespace pset::test
