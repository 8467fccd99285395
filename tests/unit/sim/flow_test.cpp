// The way up to the coordinator, and what the coordinator spends its rounds on.
#include "sim/growth.hpp"
#include "stage.hpp"

namespace pset::sim {
namespace {

// The victim is the only process of a leaf, whose relay then waited 8 ms for it.
TEST(Flow, NoRelayWaitsForTheArrivalsOfANodeWithoutMembers) {
  EXPECT_LT(measure_growth(200, 16).repair.time, 8ms);
}

}  // namespace
}  // namespace pset::sim
