#include "node/pace.hpp"

#include <gtest/gtest.h>

namespace pset {
namespace {

// Each set meets every 10 ms, for two seconds.
bool becomes_busy(size_t nodes, int sets) {
  const Settings settings;
  Pace pace(settings, Pace::quiet_work_of(nodes));
  Time now;
  for (int turn = 0; turn < 200; ++turn) {
    now += std::chrono::milliseconds(10);
    for (int set = 0; set < sets; ++set) pace.note(now, std::to_string(set));
  }
  return pace.is_busy(now);
}

TEST(Pace, BarriersMakeOnlyALargeJobOfManySetsBusy) {
  EXPECT_FALSE(becomes_busy(3, 32));
  EXPECT_FALSE(becomes_busy(2500, 10));
  EXPECT_TRUE(becomes_busy(800, 32));
}

}  // namespace
}  // namespace pset
