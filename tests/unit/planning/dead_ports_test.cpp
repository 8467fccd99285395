// Which nodes are swapped for a dead network port, and when.
#include "planning/dead_ports.hpp"

#include "ensemble.hpp"

namespace pset::test {
namespace {

// One slot on each node. Those after the sixth are spares.
constexpr std::string_view kSixNodes = R"(world = [{name = "a", ranks = "0-5"}])";

// The nodes report each second, as launchers do, until they are drained.
void report(Ensemble& job, const std::vector<uint32_t>& nodes, int seconds) {
  for (; seconds > 0; --seconds) {
    for (const uint32_t node : nodes) {
      if (job.directory.drained().test(NodeId(node))) continue;
      job.ask(Swap{at("a", 1), std::string(kDeadPortReason) + "eth1", {}, true}, 0, node);
    }
    job.pass(1s);
  }
}

TEST(DeadPorts, SwapTheirNodesAfterTwoRounds) {
  Ensemble job(kSixNodes, 8, 1);
  report(job, {1, 4}, 6);
  EXPECT_TRUE(job.directory.drained().empty());
  report(job, {1, 4}, 1);
  EXPECT_EQ(job.directory.suspects().count(), 2);
  EXPECT_TRUE(job.directory.suspects().test(NodeId(1)) && job.directory.suspects().test(NodeId(4)));
}

TEST(DeadPorts, ThatComeBackAreForgotten) {
  Ensemble job(kSixNodes, 8, 1);
  for (int flap = 0; flap < 3; ++flap) {
    report(job, {1}, 5);
    job.pass(5s);
  }
  EXPECT_TRUE(job.directory.drained().empty());
}

TEST(DeadPorts, SwapNobodyInAnOutageThatBeginsAndEndsUnevenly) {
  Ensemble job(kSixNodes, 12, 1);
  report(job, {0}, 4);
  report(job, {0, 1, 2, 3, 4, 5}, 20);
  report(job, {4, 5}, 3);
  report(job, {5}, 3);
  EXPECT_TRUE(job.directory.drained().empty());
}

TEST(DeadPorts, SwapNobodyUnlessAllHaveSpares) {
  Ensemble job(kSixNodes, 7, 1);
  report(job, {1, 4}, 20);
  EXPECT_TRUE(job.directory.drained().empty());
  report(job, {4}, 10);
  EXPECT_TRUE(job.directory.suspects().test(NodeId(4)));
}

TEST(DeadPorts, AreSwappedThoughOtherSwapsHaveNotHelped) {
  Ensemble job(kSixNodes, 7, 1);
  EXPECT_THAT(job.ask(Swap{job.current("a"), "it crashes", {}, true}, 0, 0), IsOk());
  job.add_spares(0, 1);
  job.meet("a");
  EXPECT_THAT(job.ask(Swap{job.current("a"), "it crashes", {}, true}, 0, 1),
              IsRefused(PSET_CONFLICT, "too few"));
  report(job, {1}, 7);
  EXPECT_TRUE(job.directory.suspects().test(NodeId(1)));
}

}  // namespace
}  // namespace pset::test
