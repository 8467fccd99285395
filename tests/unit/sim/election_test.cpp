// Elections that need particular daemons, and recoveries that need a particular log.
#include "stage.hpp"

namespace pset::sim {
namespace {

bool elects(Stage& stage, Duration limit) {
  const auto leads = [](const Daemon& daemon) {
    return daemon.running() && daemon.status().in_touch &&
           daemon.status().coordinator == daemon.status().self &&
           daemon.status().last == daemon.status().commit;
  };
  return stage.eventually([&] { return !stage.cluster.select(leads).empty(); }, limit);
}

TEST(Elections, ABareMajorityFindsTheOneLiveSeatOfEachBlock) {
  constexpr uint32_t kNodes = 128;
  for (const uint32_t place : {1, 4, 6, 11}) {
    Stage stage({.nodes = kNodes}, ocean_of(1));
    stage.run_for(6s);
    ASSERT_EQ(stage.coordinator(), 0);
    const auto lives = [&](Machine machine) {
      return machine < kNodes / 2 ? machine >= 3 : machine % 16 == place;
    };
    for (const Machine machine : stage.cluster.all_but({})) {
      if (!lives(machine)) stage.power_off(machine);
    }
    EXPECT_TRUE(elects(stage, 1200ms)) << place;
  }
}

void black_out(Stage& stage) {
  for (const Machine machine : stage.cluster.all_but({})) stage.power_off(machine);
}

[[nodiscard]] bool recover(Stage& stage, Machine through) {
  stage.staff.recover(through);
  return stage.eventually([&] { return stage.staff.is_back(through); });
}

// The ledger fails these two if the job goes on from a worse log.
TEST(Recover, HearsOfTheNodesThatHaveJoinedSinceItsOwnLog) {
  Stage stage(3);
  stage.power_off(2);
  for (int joiners = 0; joiners < 2; ++joiners) stage.cluster.add_machine().start();
  ASSERT_TRUE(stage.eventually([&] { return stage.cluster.voters().size() == 5; }));
  ASSERT_EQ(stage.publish(stage.observer(3), create("ice")).status, PSET_OK);
  stage.run_for(2s);
  black_out(stage);
  stage.daemon(1).disk().roll_back(0);
  for (const Machine machine : {2, 1}) stage.daemon(machine).start();
  ASSERT_TRUE(stage.eventually(
      [&] { return stage.daemon(1).status().last == stage.daemon(2).status().last; }));
  stage.run_for(1s);
  for (const Machine machine : {3, 4}) stage.daemon(machine).start();
  ASSERT_TRUE(recover(stage, 2));
  EXPECT_NE(stage.daemon(2).node().directory().view().find("ice"), nullptr);
}

// Nodes 1 and 2 hear the operator's word at once, and can pull nothing from those who joined.
TEST(Recover, ElectsNobodyByAnOlderRosterThanThatOfTheDaemonThatWasAsked) {
  Stage stage(3);
  stage.power_off(2);
  for (int joiners = 0; joiners < 2; ++joiners) stage.cluster.add_machine().start();
  ASSERT_TRUE(stage.eventually([&] { return stage.cluster.voters().size() == 5; }));
  stage.run_for(2s);
  black_out(stage);
  stage.daemon(1).disk().roll_back(stage.daemon(2).disk().records());
  for (const Machine machine : {3, 4}) stage.cluster.network().set_narrow(machine, true);
  for (const Machine machine : {1, 2, 3, 4}) stage.daemon(machine).start();
  for (const Machine machine : {3, 4}) stage.daemon(machine).set_disk_hung(true);
  stage.staff.recover(3);
  stage.run_for(1200ms);
  stage.cluster.isolate({3, 4});
  stage.run_for(4s);
  EXPECT_EQ(stage.daemon(1).status().elections_won + stage.daemon(2).status().elections_won, 0);
}

TEST(Recover, TakesTheBestLogFromADaemonThatCannotWrite) {
  for (Duration phase{}; phase < 800ms; phase += 100ms) {
    Stage stage(7);
    Process& author = stage.observer(0);
    for (const Machine machine : {4, 5, 6}) stage.power_off(machine);
    ASSERT_EQ(stage.publish(author, create("ice")).status, PSET_OK);
    black_out(stage);
    for (const Machine machine : {0, 2, 3}) stage.daemon(machine).disk().roll_back(0);
    for (const Machine machine : {4, 5, 6, 0, 2, 3}) stage.daemon(machine).start();
    stage.run_for(2s + phase);
    Daemon& holder = stage.daemon(1);
    holder.set_disk_full(true);
    holder.start();
    holder.node().write_failed(holder.now(), holder.disk().state().last);
    ASSERT_TRUE(recover(stage, 4));
    EXPECT_NE(stage.daemon(4).node().directory().view().find("ice"), nullptr);
  }
}

TEST(Recover, TakesTheBestLogFromADaemonThatOnlyItsOwnPullsShow) {
  Stage stage(21);
  Process& author = stage.observer(0);
  for (Machine machine = 11; machine < 21; ++machine) stage.power_off(machine);
  ASSERT_EQ(stage.publish(author, create("ice")).status, PSET_OK);
  stage.run_for(2s);
  black_out(stage);
  stage.daemon(10).disk().roll_back(0);
  for (Machine machine = 10; machine < 21; ++machine) stage.daemon(machine).start();
  stage.run_for(6s);
  Daemon& holder = stage.daemon(7);
  holder.set_firewall(true);
  holder.set_disk_full(true);
  holder.start();
  holder.node().write_failed(holder.now(), holder.disk().state().last);
  const auto has_the_log = [&](const Daemon& daemon) {
    return daemon.running() && daemon.status().last == holder.status().last;
  };
  const uint64_t before = holder.messages();
  // Its first pull that reaches anybody, and the answer to that peer's.
  ASSERT_TRUE(stage.eventually([&] { return stage.cluster.select(has_the_log).size() > 1; }));
  EXPECT_LE(holder.messages() - before, 6);
  ASSERT_TRUE(recover(stage, 15));
  EXPECT_NE(stage.daemon(15).node().directory().view().find("ice"), nullptr);
}

TEST(Recover, TheWordLapsesWhenTheCommandHasGivenUp) {
  Stage stage(5);
  black_out(stage);
  for (const Machine machine : {0, 1, 2}) stage.daemon(machine).start();
  stage.run_for(3s);
  bool willing = true;
  stage.staff.recover(0, [&] { return willing; });
  stage.run_for(250ms);
  stage.daemon(1).pause();
  stage.run_for(3s);
  EXPECT_EQ(stage.daemon(0).status().answering, 3);
  willing = false;
  stage.run_for(Vouch::kLasts);
  stage.daemon(1).resume();
  EXPECT_FALSE(elects(stage, 5s));
}

TEST(Restart, NamesTheDaemonsThatCannotWriteTheirLogs) {
  Stage stage(5);
  black_out(stage);
  stage.daemon(3).set_disk_full(true);
  for (Daemon& daemon : stage.cluster.daemons()) daemon.start();
  stage.run_for(5s);
  const Bitmap voteless = stage.daemon(0).status().voteless;
  EXPECT_EQ(voteless.count(), 1);
  EXPECT_TRUE(voteless.test(NodeId(3)));
}

}  // namespace
}  // namespace pset::sim
