#include "directory/fault_memory.hpp"

#include <gtest/gtest.h>

namespace pset {
namespace {

using namespace std::chrono_literals;

TEST(FaultMemory, OldCrashesGoAndRecentOnesStillBarTheirRank) {
  FaultMemory faults;
  size_t early_bytes = 0;
  Duration time = 24h;
  // One rank crashes every minute, each time in a new process.
  for (ProcessId holder(1000); holder.value < 5000; holder = holder.next(), time += 1min) {
    faults.departed(holder, {.node = NodeId(3), .live = true}, Cause::kCrashed, time);
    ASSERT_EQ(faults.bar(holder, time).has_value(), holder.value >= 1000 + kMaxCrashes - 1);
    faults.succeeded(holder, holder.next());
    if (holder.value < 1100) early_bytes = std::max(early_bytes, encode(faults).size());
  }
  EXPECT_LT(encode(faults).size(), 2 * early_bytes);
  EXPECT_TRUE(faults.valid());
}

}  // namespace
}  // namespace pset
