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

}  // namespace
}  // namespace pset::sim
