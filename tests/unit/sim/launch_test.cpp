// A job while it starts, or while many of its daemons do.
#include <numeric>

#include "stage.hpp"

namespace pset::sim {
namespace {

constexpr uint32_t kNodes = 1100;

// From a leaf's loss of power to the eviction of its process.
Duration time_to_evict(Stage& stage, Machine machine) {
  const Directory& directory = stage.daemon(stage.coordinator()).node().directory();
  const Time began = stage.cluster.timeline().now();
  stage.power_off(machine);
  EXPECT_TRUE(stage.eventually([&] { return !directory.has_live_processes(NodeId(machine)); }));
  return stage.cluster.timeline().now() - began;
}

// Ranks 0 and 1 are "ocean", and rank 2 is alone in "ice". Every daemon has just restarted.
class LargeRestart : public testing::Test {
 protected:
  void SetUp() override {
    const Machines leaves = stage_.leaves();
    for (uint32_t rank = 0; rank < 3; ++rank) {
      homes_.push_back(leaves[100 * (rank + 1)]);
      stage_.attach(homes_.back(), rank);
    }
    stage_.restart_all_daemons();
    ASSERT_TRUE(stage_.eventually([&] { return stage_.daemon(homes_[0]).status().good_standing; }));
  }

  Stage stage_{{.nodes = kNodes}, {.sets = {{"ocean", {{0, 2, 1}}}, {"ice", {{2, 1, 1}}}}}};
  Machines homes_;
};

TEST_F(LargeRestart, JudgesADeadNodeAsSoonAsAtAnyOtherTime) {
  EXPECT_LT(time_to_evict(stage_, homes_[0]), 700ms);
}

TEST_F(LargeRestart, EvictsAFrozenProcessInTheUsualTime) {
  stage_.run_for(1s);
  stage_.population.pause_processes(homes_[0]);
  stage_.run_for(4s);
  EXPECT_TRUE(stage_.cluster.sets().live(ProcessId(1)));
  stage_.run_for(1600ms);
  EXPECT_FALSE(stage_.cluster.sets().live(ProcessId(1)));
}

// Absences that were recorded one by one would escape their limit, and could cost the majority.
TEST_F(LargeRestart, RecordsARacksAbsenceInOneRound) {
  const Machines leaves = stage_.leaves();
  const Daemon& coordinator = stage_.daemon(stage_.coordinator());
  stage_.run_for(500ms);
  const Index before = coordinator.status().last;
  for (const Machine machine : std::span(leaves).subspan(500, 16)) {
    stage_.power_off(machine);
    stage_.run_for(100ms);
  }
  stage_.run_for(12s);
  EXPECT_EQ(coordinator.status().last, before.next());
}

// So many leaves' daemons start again, one every 10 ms.
void restart_leaves(Stage& stage, size_t count) {
  const Machines leaves = stage.leaves();
  for (const Machine machine : std::span(leaves).first(count)) {
    stage.kill_daemon(machine);
    stage.daemon(machine).start();
    stage.run_for(10ms);
  }
  stage.settle();
}

TEST(Launch, NoneOfManyRetiredDaemonsStaysTheCoordinator) {
  Stage stage({.nodes = 600}, ocean_of(1));
  Process& observer = stage.observer(599);
  Machines retired(250);
  std::iota(retired.begin(), retired.end(), 0);
  ASSERT_THAT(retired, testing::Contains(stage.coordinator()));
  stage.run_for(1s);
  stage.cluster.retire(stage.coordinator(), retired);
  for (int ask = 0; ask < 20; ++ask) {
    stage.run_for(100ms);
    stage.start(observer, LatestCall{});
  }
  ASSERT_TRUE(stage.cluster.coordinator().has_value());
  EXPECT_GE(stage.coordinator(), retired.size());
}

TEST(Launch, DaemonsThatComeBackOneByOneShareRounds) {
  Stage stage({.nodes = 100, .sync_time = 20ms}, ocean_of(1));
  stage.run_for(1s);
  const Daemon& coordinator = stage.daemon(stage.coordinator());
  const Index before = coordinator.status().last;
  restart_leaves(stage, 40);
  EXPECT_LE(coordinator.status().last.value - before.value, 8);
}

TEST(Launch, DaemonsThatKeepRestartingHoldUpNoJoinOrRetirement) {
  for (const bool joining : {false, true}) {
    Stage stage({.nodes = 64, .sync_time = 20ms}, ocean_of(1));
    const Machines leaves = stage.leaves();
    for (int turn = 0; turn < 56; ++turn) {
      stage.kill_daemon(leaves[turn % 16]);
      stage.daemon(leaves[turn % 16]).start();
      if (joining && turn == 32) stage.cluster.add_machine().start();
      if (!joining && turn >= 32 && turn % 4 == 0)
        stage.cluster.retire(stage.coordinator(), {leaves.back()});
      stage.run_for(62ms);
    }
    EXPECT_EQ(stage.cluster.voters().size(), joining ? 65 : 63);
  }
}

// Many rounds of attaches wait, and the job still lacks a rank.
class Flood : public testing::Test {
 protected:
  void SetUp() override {
    first_ = &stage_.attach(leaf_, 0);
    stage_.run_for(9s);
    attach_spares(stage_.cluster.all_but({leaf_}), 2000);
  }

  void attach_spares(const Machines& machines, int each) {
    for (const Machine machine : machines) {
      Program& program = stage_.population.start_program(machine);
      for (int count = 0; count < each; ++count) {
        stage_.start(program.open(0, PSET_ROLE_SPARE), JoinCall{});
      }
    }
    stage_.run_for(30ms);
  }

  [[nodiscard]] bool is_out_within(Duration limit) {
    return stage_.eventually([&] { return !stage_.cluster.sets().live(ProcessId(1)); }, limit);
  }

  Stage stage_{{.nodes = 64, .sync_time = 200ms},
               {.sets = {{"ocean", {{0, 1, 1}}}, {"ice", {{1, 1, 1}}}}}};
  Machine leaf_ = stage_.leaves().back();
  Process* first_ = nullptr;
};

TEST_F(Flood, DoesNotHoldADeath) {
  first_->program().kill();
  EXPECT_TRUE(is_out_within(900ms));
}

TEST_F(Flood, DoesNotHoldTheVerdictOnANodeWhoseAttachIsInIt) {
  attach_spares({leaf_}, 1);
  attach_spares(stage_.cluster.all_but({leaf_}), 800);
  stage_.power_off(leaf_);
  EXPECT_TRUE(is_out_within(2s));
}

TEST(Launch, ANodeOfALargeJobSendsOneRequestForItsRanks) {
  constexpr uint32_t kRanks = 12;
  Stage stage({.nodes = kNodes}, ocean_of(2 * kRanks));
  std::set<RequestId> sent;
  stage.cluster.on_send = [&](const Message& message) {
    if (const auto* upward = std::get_if<Upward>(&message.body)) {
      for (const Request& request : upward->requests) sent.insert(request.id);
    }
  };
  const Machines leaves = stage.leaves();
  Program& launcher = stage.observer(leaves[0]).program();
  for (uint32_t turn = 0; turn < kRanks; ++turn) {
    stage.start(launcher.open(turn, PSET_ROLE_LAYOUT), JoinCall{});
    Program& alone = stage.population.start_program(leaves[1]);
    stage.start(alone.open(kRanks + turn * 5 % kRanks, PSET_ROLE_LAYOUT), JoinCall{});
    stage.run_for(500us);
  }
  ASSERT_TRUE(stage.eventually([&] { return stage.version("ocean") == 1; }));
  EXPECT_EQ(sent.size(), 2);
}

TEST(Launch, RanksThatWaitedOutAnOutageSurviveALostAttach) {
  Layout layout = ocean_of(3);
  layout.startup_limit = 3s;
  Stage stage({.nodes = 5}, layout);
  stage.population.excuse_all();
  const Machines others = stage.cluster.all_but({stage.coordinator()});
  const Machine late = others[0];
  stage.attach(others[1], 0);
  for (const Machine machine : {stage.coordinator(), others[2], others[3]}) {
    stage.cluster.isolate({machine});
  }
  stage.run_for(1s);
  for (const uint32_t rank : {1, 2}) {
    stage.start(stage.population.start_program(late).open(rank, PSET_ROLE_LAYOUT), JoinCall{});
  }
  stage.run_for(4s);
  stage.cluster.mend_all();
  stage.cluster.cut({late}, stage.cluster.all_but({late}), false);
  const Index before = stage.daemon(late).status().applied;
  ASSERT_TRUE(stage.eventually([&] { return stage.daemon(late).status().applied > before; }));
  stage.run_for(50ms);
  stage.cluster.mend_all();
  stage.run_for(4s);
  EXPECT_THAT(stage.members("ocean"), testing::ElementsAre(1, 2, 3));
}

}  // namespace
}  // namespace pset::sim
