#include "desk/recent_recalls.hpp"

#include <gmock/gmock.h>

namespace pset {
namespace {

SetName at(uint64_t version) { return {"a", Version(version)}; }

TEST(RecentRecalls, DropThoseThatHaveGoneUnusedForLongest) {
  RecentRecalls recent;
  recent.keep(at(1), "often");
  for (uint64_t version = 2; version <= 100; ++version) {
    recent.keep(at(version), std::string(10'000, 'x'));
    ASSERT_THAT(recent.find(at(1)), testing::Pointee(std::string("often")));
  }
  EXPECT_EQ(recent.find(at(50)), nullptr);
  EXPECT_NE(recent.find(at(90)), nullptr);
  EXPECT_EQ(recent.find({"b", Version(1)}), nullptr);
}

TEST(RecentRecalls, KeepAHugeOneAloneAndOnlyUntilTheNext) {
  RecentRecalls recent;
  recent.keep(at(1), "small");
  recent.keep(at(2), std::string(1U << 20, 'x'));
  EXPECT_EQ(recent.find(at(1)), nullptr);
  EXPECT_NE(recent.find(at(2)), nullptr);
  recent.keep(at(3), "small");
  EXPECT_EQ(recent.find(at(2)), nullptr);
}

}  // namespace
}  // namespace pset
