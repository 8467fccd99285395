// The roster looks after itself.
#include "stage.hpp"

namespace pset::sim {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::Not;

constexpr Duration kRetireAfter = 5s;
constexpr Duration kLongEnough = kRetireAfter + 2s;

class DeadSeats : public testing::Test {
 protected:
  Machine add_node() {
    Daemon& daemon = stage.cluster.add_machine();
    daemon.start();
    EXPECT_TRUE(stage.eventually([&] { return votes(daemon.machine()); }));
    return daemon.machine();
  }
  [[nodiscard]] bool votes(Machine machine) const {
    return std::ranges::count(stage.cluster.voters(), machine) != 0;
  }
  // Node 4 dies, another takes its place, and its seat expires.
  void replace_node_4() {
    stage.power_off(4);
    add_node();
    stage.run_for(kLongEnough);
    ASSERT_FALSE(votes(4));
  }

  Stage stage{{.nodes = 5, .settings = {.retire_after = kRetireAfter}}, ocean_of(1)};
};

TEST_F(DeadSeats, OneSeatGoesForEachThatHasJoinedAndTheLongestDeadFirst) {
  stage.power_off(4);
  stage.run_for(1s);
  stage.power_off(3);
  stage.run_for(3 * kRetireAfter);
  EXPECT_THAT(stage.cluster.voters(), ElementsAre(0, 1, 2, 3, 4));
  add_node();
  stage.run_for(3 * kRetireAfter);
  EXPECT_THAT(stage.cluster.voters(), ElementsAre(0, 1, 2, 3, 5));
}

TEST_F(DeadSeats, OnlyAnUnbrokenSilenceCounts) {
  add_node();
  for (int outage = 0; outage < 3; ++outage) {
    const Network::CutId cut = stage.cluster.isolate({4});
    stage.run_for(kRetireAfter - 1s);
    stage.cluster.mend(cut);
    stage.run_for(1s);
  }
  EXPECT_EQ(stage.cluster.ledger().roster().seats(), 6U);
  EXPECT_TRUE(votes(4));
}

TEST_F(DeadSeats, ANodeWhoseDiskIsFullKeepsItsSeat) {
  stage.daemon(4).set_disk_full(true);
  add_node();
  stage.run_for(3 * kRetireAfter);
  EXPECT_TRUE(votes(4));
}

TEST_F(DeadSeats, NoSeatGoesDuringAHoldAndTheCountStartsAgainAfterIt) {
  add_node();
  stage.power_off(4);
  stage.run_for(kRetireAfter - 1s);
  stage.staff.submit(0, Hold{true});
  stage.run_for(3 * kRetireAfter);
  stage.staff.release({0}, 1s);
  stage.run_for(kRetireAfter - 1s);
  EXPECT_TRUE(votes(4));
  stage.run_for(2s);
  EXPECT_FALSE(votes(4));
}

TEST_F(DeadSeats, TheTimeWithoutAQuorumAndARecoveryDoNotCount) {
  add_node();
  stage.settle();
  for (const Machine machine : stage.cluster.all_but({})) stage.power_off(machine);
  for (const Machine machine : stage.cluster.all_but({4})) stage.daemon(machine).start();
  stage.run_for(3 * kRetireAfter);
  stage.staff.recover(0);
  ASSERT_TRUE(stage.eventually([&] { return stage.staff.is_back(0); }));
  stage.run_for(kRetireAfter - 1s);
  EXPECT_TRUE(votes(4));
  stage.run_for(2s);
  EXPECT_FALSE(votes(4));
}

TEST_F(DeadSeats, ASeatGoesEvenIfNoCoordinatorLastsThatLong) {
  add_node();
  add_node();
  stage.power_off(4);
  for (int term = 0; term < 4; ++term) {
    stage.run_for(kRetireAfter - 1s);
    const Machine coordinator = stage.coordinator();
    stage.kill_daemon(coordinator);
    stage.daemon(coordinator).start();
  }
  EXPECT_FALSE(votes(4));
}

TEST_F(DeadSeats, ANodeThatComesBackJoinsAgainInANewSeat) {
  replace_node_4();
  stage.daemon(4).start();
  ASSERT_TRUE(stage.eventually([&] { return votes(4); }));
  stage.settle();
  EXPECT_EQ(stage.daemon(4).node().self(), NodeId(6));
}

TEST_F(DeadSeats, ANodeThatWasCutOffGoesOnWithTheAttachesThatWaitedThere) {
  add_node();
  const Network::CutId cut = stage.cluster.cut({4}, stage.cluster.all_but({4}), false);
  stage.population.excuse(4);
  stage.run_for(kLongEnough);
  ASSERT_FALSE(votes(4));
  stage.cluster.mend(cut);
  stage.attach(4, 0);
  stage.settle();
  EXPECT_THAT(stage.members("ocean"), ElementsAre(1));
}

TEST_F(DeadSeats, ADrainedNodeThatComesBackIsStillDrained) {
  stage.staff.submit(0, Drain{NodeId(4)});
  replace_node_4();
  stage.daemon(4).start();
  ASSERT_TRUE(stage.eventually([&] { return votes(4); }));
  stage.settle();
  EXPECT_TRUE(stage.daemon(0).node().directory().drained().test(NodeId(6)));
}

TEST_F(DeadSeats, ANodeThatJoinsForTheSecondTimeMustShowAgainThatItsDiskWorks) {
  const Machine joiner = add_node();
  stage.population.excuse(joiner);
  const auto cut = stage.cluster.isolate({joiner});
  ASSERT_TRUE(stage.eventually([&] { return !votes(joiner); }));
  stage.daemon(joiner).set_disk_hung(true);
  stage.cluster.mend(cut);
  stage.run_for(4s);
  EXPECT_FALSE(votes(joiner));
  stage.daemon(joiner).set_disk_hung(false);
  EXPECT_TRUE(stage.eventually([&] { return votes(joiner); }));
}

TEST_F(DeadSeats, AnOperatorsRetirementHoldsWheneverTheNodeComesBack) {
  replace_node_4();
  stage.daemon(4).start();
  stage.run_for(1ms);
  stage.daemon(0).post([&] { stage.daemon(0).node().retire(stage.daemon(0).now(), {NodeId(4)}); });
  stage.run_for(10s);
  EXPECT_THAT(stage.cluster.voters(), Not(Contains(4)));
  EXPECT_FALSE(stage.daemon(4).running());
}

// The first five wake together, each with a log in which all five are the job.
TEST_F(DeadSeats, TheFirstRosterWakesToAJobThatHasWhollyReplacedIt) {
  for (Machine old = 0; old < 5; ++old) {
    add_node();
    stage.population.excuse(old);
    stage.daemon(old).pause();
    ASSERT_TRUE(stage.eventually([&] { return !votes(old); }));
  }
  const Machines newcomers = stage.cluster.voters();
  const Network::CutId cut = stage.cluster.isolate(newcomers);
  for (Machine old = 0; old < 5; ++old) stage.daemon(old).resume();
  stage.run_for(10s);
  for (Machine old = 0; old < 5; ++old) EXPECT_FALSE(stage.daemon(old).status().in_touch);
  stage.cluster.mend(cut);
  stage.run_for(10s);
  stage.settle();
  EXPECT_EQ(stage.cluster.voters().size(), 10U);
}

TEST(ExpiredSeats, ASleeperFindsAJobWhoseNodesAreAllNew) {
  Stage stage({.nodes = 3, .settings = {.retire_after = 1s}}, ocean_of(1));
  const auto cut = stage.cluster.network().cut({2}, {0, 1, 3, 4, 5}, true);
  for (const Machine old : {2, 1, 0}) {
    const Daemon& joiner = stage.cluster.add_machine();
    stage.daemon(joiner.machine()).start();
    ASSERT_TRUE(stage.eventually([&] { return joiner.status().good_standing; }));
    stage.run_for(1s);
    if (old != 2) stage.power_off(old);
    ASSERT_TRUE(
        stage.eventually([&] { return std::ranges::count(stage.cluster.voters(), old) == 0; }));
  }
  stage.cluster.mend(cut);
  EXPECT_TRUE(stage.eventually([&] { return stage.cluster.voters().size() == 4; }));
}

}  // namespace
}  // namespace pset::sim
