// The way up to the coordinator, and what the coordinator spends its rounds on.
#include "sim/growth.hpp"
#include "stage.hpp"

namespace pset::sim {
namespace {

// The victim is the only process of a leaf, whose relay then waited 8 ms for it.
TEST(Flow, NoRelayWaitsForTheArrivalsOfANodeWithoutMembers) {
  EXPECT_LT(measure_growth(200, 16).repair.time, 8ms);
}

// Ranks 0 and 1 are "ocean", on two leaves, and there is a spare.
class WayUp : public testing::Test {
 protected:
  void SetUp() override {
    for (uint32_t rank = 0; rank < 3; ++rank) {
      ranks_.push_back(&stage_.attach(leaves_[rank * 10], rank));
    }
    stage_.run_for(1s);
    stage_.cluster.on_send = [this](const Message& message) {
      parcels_ += std::holds_alternative<Upward>(message.body);
      receipts_ += std::holds_alternative<Receipt>(message.body);
    };
  }

  Pending meet(uint32_t rank) {
    return stage_.start(*ranks_[rank], MeetCall{{"ocean", Version(1)}});
  }

  Stage stage_{{.nodes = 64, .settings = {.fanout = 4}}, ocean_of(2)};
  Machines leaves_ = stage_.leaves();
  std::vector<Process*> ranks_;
  int parcels_ = 0;
  int receipts_ = 0;
};

TEST_F(WayUp, AnArrivalGoesUpOnceHoweverLongItsMeetingIsOpen) {
  meet(0);
  stage_.run_for(50ms);
  const int at_first = parcels_;
  stage_.run_for(10s);
  EXPECT_EQ(parcels_, at_first);
  EXPECT_EQ(stage_.finish(meet(1)).status, PSET_OK);
}

TEST_F(WayUp, ARepairNeedsNoMessageForItsReceipts) {
  ranks_[1]->program().kill();
  const Pending spare = stage_.start(*ranks_[2], RebuildCall{"ocean"});
  ASSERT_TRUE(stage_.eventually([&] { return stage_.version("ocean") == 2; }));
  EXPECT_EQ(stage_.call(*ranks_[0], RebuildCall{"ocean"}).status, PSET_OK);
  stage_.run_for(2s);
  EXPECT_GT(parcels_, 0);
  EXPECT_EQ(receipts_, 0);
}

TEST_F(WayUp, RelaysThatDieWithWhatTheyAcknowledgedLoseNothing) {
  const Machines relays = stage_.relays();
  const auto cut = stage_.cluster.cut(relays, {stage_.coordinator()}, false);
  const Pending first = meet(0);
  const Pending second = meet(1);
  stage_.run_for(90ms);
  ASSERT_FALSE(first->has_value());
  for (const Machine relay : relays) {
    stage_.kill_daemon(relay);
    stage_.daemon(relay).start();
  }
  stage_.cluster.mend(cut);
  EXPECT_TRUE(stage_.eventually([&] { return *first && *second; }, 1s));
}

TEST_F(WayUp, ANewCoordinatorIsToldWhatTheLastOneWas) {
  const Pending first = meet(0);
  stage_.run_for(1s);
  stage_.power_off(stage_.coordinator());
  stage_.run_for(2s);
  EXPECT_EQ(stage_.finish(meet(1)).status, PSET_OK);
  EXPECT_EQ(stage_.finish(first).status, PSET_OK);
}

// Far more changes are offered than rounds of 20 ms can take, and each makes an epoch.
class WriteFlood : public testing::Test {
 protected:
  void SetUp() override {
    stage_.run_for(1s);
    for (int number = 0; number < 2000; ++number) {
      writes_.push_back(stage_.start(*ranks_[number % 4], create(fmt::format("s{}", number))));
    }
    stage_.run_for(300ms);
  }

  Stage stage_{{.nodes = 8, .sync_time = 20ms}, ocean_of(8)};
  std::vector<Process*> ranks_ = stage_.attach_ranks(9);
  std::vector<Pending> writes_;
};

TEST_F(WriteFlood, LeavesARepairARoundOfItsOwn) {
  const Daemon& coordinator = stage_.daemon(stage_.coordinator());
  const Epoch before = coordinator.node().directory().view().epoch();
  ranks_[7]->program().kill();
  ASSERT_TRUE(stage_.eventually([&] { return stage_.version("ocean") == 2; }, 100ms));
  stage_.run_for(30ms);
  const View& view = coordinator.node().directory().view();
  EXPECT_EQ(view.epoch(), view.find("ocean")->epoch);
  EXPECT_LE(view.epoch().value, before.value + 65);
}

TEST_F(WriteFlood, GetsAboutAThirdOfTheTimeAndIsServedInFull) {
  const Daemon& coordinator = stage_.daemon(stage_.coordinator());
  int busy_ms = 0;
  for (int ms = 0; ms < 1000; ++ms) {
    stage_.run_for(1ms);
    busy_ms += coordinator.status().last > coordinator.status().commit;
  }
  EXPECT_THAT(busy_ms, testing::AllOf(testing::Gt(250), testing::Lt(400)));
  for (const Pending& write : writes_) ASSERT_EQ(stage_.finish(write).status, PSET_OK);
}

TEST_F(WriteFlood, RefusesAtOnceOnlyThoseWhoseTimeoutsAreTooShort) {
  const Time began = stage_.cluster.timeline().now();
  const Answer hurried = stage_.call(*ranks_[5], create("hurried"), 2s);
  EXPECT_EQ(hurried.status, PSET_NO_QUORUM);
  EXPECT_THAT(hurried.message, testing::HasSubstr("too many other changes"));
  EXPECT_LT(stage_.cluster.timeline().now() - began, 10ms);
  EXPECT_EQ(stage_.call(*ranks_[5], create("patient"), 60s).status, PSET_OK);
  EXPECT_EQ(stage_.call(*ranks_[5], create("hurried"), 2s).status, PSET_OK);
}

// Each change weighs 10 KB, so they fill the coordinator and every window on the way to it.
TEST(Flow, AnAttachPassesChangesThatFillTheWayUp) {
  Stage stage({.nodes = 4, .sync_time = 20ms}, ocean_of(4));
  const std::vector<Process*> ranks = stage.attach_ranks(4);
  std::vector<Pending> writes;
  for (size_t number = 0; number < 1200; ++number) {
    const SetName set{fmt::format("s{}", number)};
    Publish heavy{std::vector(100, Edit{EditKind::kAdd, set})};
    heavy.edits.front().kind = EditKind::kCreate;
    writes.push_back(
        stage.start(*ranks[number % 4], PublishCall{std::make_shared<Submission>(heavy)}));
  }
  stage.run_for(20ms);
  stage.attach(stage.leaves().front(), 4);
  EXPECT_LT(std::ranges::count_if(writes, [](const Pending& write) { return write->has_value(); }),
            300);
}

TEST(Flow, OneWriterAloneNeverWaitsForATurn) {
  Stage stage({.nodes = 8, .sync_time = 20ms}, ocean_of(1));
  Process& tool = stage.observer(3);
  const Time began = stage.cluster.timeline().now();
  for (int number = 0; number < 20; ++number) stage.call(tool, create(fmt::format("s{}", number)));
  EXPECT_LT(stage.cluster.timeline().now() - began, 20 * 40ms);
}

}  // namespace
}  // namespace pset::sim
