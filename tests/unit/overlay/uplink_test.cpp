#include "overlay/uplink.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "../agreement/fixtures.hpp"
#include "overlay/join_runs.hpp"

namespace pset::test {
namespace {

TEST(Uplink, JoinsTheArrivalsOfNeighboursAndKeepsTheNewestLast) {
  Outbox outbox;
  Tickets tickets(address_of(0), Incarnation(1), outbox);
  Uplink uplink(tickets);
  for (const uint32_t node : {2, 0, 7, 1, 3}) {
    const Arrival arrival{{"ocean", Version(1)}, 1, {{16 * node + 1, 8, 2}}};
    uplink.add(kStart, address_of(node), {{.arrivals = {arrival}}});
  }
  EXPECT_EQ(uplink.take_all(kStart).value_or(Parcel()).upward.arrivals.at(0).processes,
            (Runs{{1, 24, 2}, {113, 8, 2}, {49, 8, 2}}));
}

RC_GTEST_PROP(JoinRuns, KeepsEveryIdAndAddsNone, ()) {
  Runs runs(*rc::gen::inRange(0, 12));
  for (auto& run : runs) {
    run = {*rc::gen::inRange(20U, 50U), *rc::gen::inRange(1U, 6U), *rc::gen::inRange(-3, 4)};
  }
  const std::vector<uint32_t> before = expand(runs);
  join_runs(runs);
  RC_ASSERT(std::ranges::is_permutation(expand(runs), before));
}

TEST(JoinRuns, MakesNoRunTooLongToDecode) {
  Runs runs{{1, kMaxProcesses}, {kMaxProcesses + 1, 1}};
  join_runs(runs);
  EXPECT_EQ(runs.size(), 2U);
}

}  // namespace
}  // namespace pset::test
