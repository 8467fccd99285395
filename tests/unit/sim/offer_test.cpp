// Standing offers: a meeting that holds with no word from its members.
#include "stage.hpp"

namespace pset::sim {
namespace {

// Three ranks have met on ocean@1, and there are two spares. All have made their offers.
class Offers : public ::testing::Test {
 protected:
  Offers() {
    for (Process* rank : ranks_) EXPECT_EQ(stage_.call(*rank, OfferCall{"ocean"}).status, PSET_OK);
    for (const uint32_t rank : {0, 1, 2}) EXPECT_EQ(rebuild(rank).set->id.version, Version(1));
  }

  Answer rebuild(uint32_t rank) { return stage_.call(*ranks_[rank], RebuildCall{"ocean"}); }
  void kill(uint32_t rank) {
    ranks_[rank]->program().kill();
    stage_.settle();
  }
  [[nodiscard]] bool has_met(uint64_t version) const {
    return !stage_.cluster.sets().committed({"ocean", Version(version)}).meetings.empty();
  }

  Stage stage_{{.nodes = 3}, ocean_of(3)};
  std::vector<Process*> ranks_ = stage_.attach_ranks(5);
};

TEST_F(Offers, ARepairIsOneEntryAndGivesTheCommittedValue) {
  ASSERT_EQ(stage_.call(*ranks_[0], CommitCall{{{"ocean", Version(1)}, 40}}).status, PSET_OK);
  const Index before = stage_.cluster.ledger().last();
  kill(2);
  EXPECT_EQ(stage_.cluster.ledger().last(), before.next());
  EXPECT_TRUE(has_met(2));
  for (const uint32_t member : stage_.members("ocean")) {
    const Answer met = rebuild(member - 1);
    EXPECT_EQ(met.set->id.version, Version(2));
    EXPECT_EQ(met.value, 40);
  }
}

TEST_F(Offers, ASlowMemberCollectsTheNewestMeeting) {
  kill(2);
  kill(1);
  EXPECT_EQ(rebuild(0).set->id.version, Version(3));
}

TEST_F(Offers, TheyOutliveEveryDaemon) {
  stage_.restart_all_daemons();
  kill(2);
  EXPECT_TRUE(stage_.eventually([&] { return has_met(2); }));
}

TEST_F(Offers, ARebuildWithNoChangeAsksForOne) {
  EXPECT_EQ(rebuild(0).set->id.version, Version(2));
  EXPECT_EQ(ranks_[1]->check({"ocean", Version(1)}), PSET_STATE_CHANGED);
}

TEST_F(Offers, ASpareWithoutOneIsWaitedFor) {
  kill(3);
  kill(4);
  Process& spare = stage_.attach(0, 5);
  kill(2);
  stage_.run_for(1s);
  EXPECT_FALSE(has_met(2));
  EXPECT_EQ(stage_.call(spare, RebuildCall{"ocean", 7}).value, 7);
}

TEST_F(Offers, WhatAnOfferRulesOutIsRefused) {
  Process& rank = *ranks_[0];
  EXPECT_EQ(stage_.call(rank, RebuildCall{"ocean", 7}).status, PSET_BAD_ARGUMENT);
  EXPECT_EQ(stage_.call(rank, MeetCall{{"ocean", Version(1)}}).status, PSET_BAD_ARGUMENT);
  EXPECT_EQ(stage_.call(rank, OfferCall{"air"}).status, PSET_BAD_ARGUMENT);
  EXPECT_EQ(stage_.call(stage_.observer(0), OfferCall{"ocean"}).status, PSET_BAD_ARGUMENT);
  Process& waiting = stage_.attach(0, 5);
  stage_.start(waiting, RebuildCall{"ocean", 7});
  EXPECT_EQ(stage_.call(waiting, OfferCall{"ocean"}).status, PSET_CONFLICT);
}

}  // namespace
}  // namespace pset::sim
