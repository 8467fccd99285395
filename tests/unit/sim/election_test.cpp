// Elections that need particular daemons, and recoveries that need a particular log.
#include "base/hash.hpp"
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

// The polls remember that a voter had the best log. Nobody can pull it at first.
TEST(Recover, WaitsForADaemonThatCannotWriteThoughAVoterHadItsLogAMomentAgo) {
  Stage stage(7);
  Process& author = stage.observer(0);
  for (const Machine machine : {4, 5, 6}) stage.power_off(machine);
  ASSERT_EQ(stage.publish(author, create("ice")).status, PSET_OK);
  black_out(stage);
  for (const Machine machine : {0, 2}) stage.daemon(machine).disk().roll_back(0);
  for (const Machine machine : {4, 5, 6, 0, 2}) stage.daemon(machine).start();
  stage.run_for(2s);
  for (const Machine machine : {1, 3}) {
    stage.cluster.network().set_narrow(machine, true);
    stage.daemon(machine).set_disk_full(machine == 1);
    stage.daemon(machine).start();
  }
  Daemon& holder = stage.daemon(1);
  holder.node().write_failed(holder.now(), holder.disk().state().last);
  stage.staff.recover(4);
  ASSERT_TRUE(stage.eventually([&] { return stage.daemon(4).status().answering == 7; }));
  stage.power_off(3);
  stage.daemon(3).disk().roll_back(0);
  stage.cluster.network().set_narrow(3, false);
  stage.daemon(3).start();
  stage.run_for(4s);
  stage.cluster.network().set_narrow(1, false);
  ASSERT_TRUE(stage.eventually([&] { return stage.staff.is_back(4); }));
  EXPECT_NE(stage.daemon(4).node().directory().view().find("ice"), nullptr);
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

// Whoever takes that log is briefly without a vote, for lack of memory for it.
TEST(Restart, TheOneBestLogSpreadsAtOnce) {
  constexpr uint32_t kNodes = 199;
  Stage stage({.nodes = kNodes, .settings = {.fanout = 3}, .unwritten_bytes = 200}, ocean_of(1));
  Process& author = stage.observer(0);
  stage.run_for(2s);
  std::vector<size_t> records;
  for (Daemon& daemon : stage.cluster.daemons()) records.push_back(daemon.disk().records());
  for (Machine machine = 100; machine < kNodes; ++machine) stage.power_off(machine);
  for (const char* name : {"ice", "land", "river", "wave", "snow"}) {
    ASSERT_EQ(stage.publish(author, create(name)).status, PSET_OK);
  }
  black_out(stage);
  for (Machine machine = 0; machine < 99; ++machine) {
    stage.daemon(machine).disk().roll_back(records[machine]);
  }
  for (Daemon& daemon : stage.cluster.daemons()) daemon.start();
  EXPECT_TRUE(elects(stage, 2s));
}

TEST(Restart, NamesTheDaemonsThatCannotWriteTheirLogs) {
  Stage stage(5);
  black_out(stage);
  for (const Machine machine : {1, 3, 4}) stage.daemon(machine).set_disk_full(true);
  for (Daemon& daemon : stage.cluster.daemons()) daemon.start();
  EXPECT_FALSE(elects(stage, 5s));
  const Bitmap voteless = stage.daemon(0).status().voteless;
  EXPECT_EQ(voteless.count(), 3);
  for (const uint32_t seat : {1, 3, 4}) EXPECT_TRUE(voteless.test(NodeId(seat)));
}

// With 40 nodes some of those disks are a relay's, and some a leaf's below it.
TEST(Restart, DoesNotWaitForAMinorityOfFullOrHungDisks) {
  for (const uint32_t nodes : {5, 40}) {
    for (const bool hung : {false, true}) {
      Stage stage(nodes);
      black_out(stage);
      for (Machine machine = 0; machine < nodes - 2; machine += 2) {
        Daemon& daemon = stage.daemon(machine);
        hung ? daemon.set_disk_hung(true) : daemon.set_disk_full(true);
      }
      for (Daemon& daemon : stage.cluster.daemons()) daemon.start();
      ASSERT_TRUE(elects(stage, 3s)) << nodes << " " << hung;
      EXPECT_EQ(stage.publish(stage.observer(0), create("ice")).status, PSET_OK);
    }
  }
}

// Node 0 alone has the entry, and the others have moved on to a term in which nobody was elected.
TEST(Restart, TakesAnUncommittedEntryFromADaemonThatCannotWrite) {
  Stage stage(3);
  Process& author = stage.observer(0);
  stage.run_for(2s);
  const Machines others = stage.cluster.all_but({0});
  const auto cut = stage.cluster.isolate({0});
  stage.start(author, create("ice"));
  const Term term = stage.daemon(0).status().term;
  const auto has_voted = [&](Daemon& daemon) { return daemon.disk().state().term > term; };
  while (!std::ranges::all_of(others, [&](Machine m) { return has_voted(stage.daemon(m)); })) {
    stage.run_for(10us);
  }
  black_out(stage);
  stage.cluster.mend(cut);
  Daemon& holder = stage.daemon(0);
  holder.set_disk_full(true);
  holder.start();
  holder.node().write_failed(holder.now(), holder.disk().state().last);
  for (const Machine machine : others) {
    ASSERT_LT(stage.daemon(machine).disk().state().last, holder.disk().state().last);
    stage.daemon(machine).start();
  }
  EXPECT_TRUE(elects(stage, 3s));
}

TEST(Joins, ANodeWhoseDiskIsFullOrHangsGetsNoSeat) {
  for (const bool hung : {false, true}) {
    Stage stage(3);
    stage.power_off(2);
    Daemon& joiner = stage.cluster.add_machine();
    hung ? joiner.set_disk_hung(true) : joiner.set_disk_full(true);
    joiner.start();
    stage.run_for(2s);
    EXPECT_TRUE(elects(stage, 1s)) << hung;
    hung ? joiner.set_disk_hung(false) : joiner.set_disk_full(false);
    EXPECT_TRUE(stage.eventually([&] { return stage.cluster.voters().size() == 4; }));
  }
}

TEST(Turnout, IsWholeThoughBeatsOverlap) {
  Stage stage(5);
  stage.cluster.network().set_weather({.jitter = 250ms});
  stage.run_for(3s);
  for (int look = 0; look < 20; ++look) {
    stage.run_for(100ms);
    EXPECT_GE(stage.daemon(stage.coordinator()).status().answering, 3);
  }
}

TEST(Recover, DoesNotWaitForOneHungDisk) {
  Stage stage(5);
  black_out(stage);
  for (const Machine machine : {1, 2, 3, 4}) stage.daemon(machine).start();
  stage.run_for(2s);
  stage.daemon(1).set_disk_hung(true);
  EXPECT_TRUE(recover(stage, 2));
}

// All but a bare majority can send but not receive, the coordinator among them.
bool elects_beside_the_deaf(uint32_t nodes, uint32_t trial, bool hear_each_other, Duration limit) {
  Stage stage({.nodes = nodes}, ocean_of(1));
  stage.run_for(6s + trial * 13ms);
  Machines deaf = stage.cluster.all_but({stage.coordinator()});
  std::ranges::sort(deaf, {}, [&](Machine machine) { return hash_number(machine, trial); });
  deaf.resize(nodes - majority_of(nodes) - 1);
  deaf.push_back(stage.coordinator());
  const Machines majority = stage.cluster.all_but(deaf);
  stage.cluster.cut(hear_each_other ? majority : stage.cluster.all_but({}), deaf, false);
  const auto has_won = [&](Machine one) { return stage.daemon(one).status().elections_won > 0; };
  return stage.eventually([&] { return std::ranges::any_of(majority, has_won); }, limit);
}

TEST(Elections, DeafCandidatesDoNotHoldUpABareMajority) {
  for (const uint32_t nodes : {20, 60, 200}) {
    for (uint32_t trial = 0; trial < 8; ++trial) {
      EXPECT_TRUE(elects_beside_the_deaf(nodes, trial, true, 1100ms)) << nodes << " " << trial;
      EXPECT_TRUE(elects_beside_the_deaf(nodes, trial, false, 4s)) << nodes << " " << trial;
    }
  }
}

TEST(OpenFaults, DISABLED_NodesThatHearNobodyDoNotHoldUpABareMajority) {
  for (uint32_t trial = 0; trial < 8; ++trial)
    ASSERT_TRUE(elects_beside_the_deaf(200, trial, false, 1100ms));
}

}  // namespace
}  // namespace pset::sim
