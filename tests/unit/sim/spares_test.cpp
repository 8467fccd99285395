// A spare that waits for any set.
#include "ensemble.hpp"

namespace pset::sim {
namespace {

class PooledSpares : public Ensemble {
 protected:
  // Only one spare is left, so that it is clear which one a repair takes.
  PooledSpares() { stage_.call(*ranks_[kSpare + 1], LeaveCall{}); }

  Pending wait_for_any(const std::string& prefix = "m", Duration timeout = kForever) {
    return stage_.start(*ranks_[kSpare], RebuildCall{.prefix = prefix}, timeout);
  }
};

TEST_F(PooledSpares, ItArrivesOnTheAlarmThoughItFollowsAnotherSet) {
  ranks_[kSpare]->follow("m0");
  const Pending spare = wait_for_any();
  stage_.run_for(20s);
  const uint64_t before = entries();
  crash_in(2);
  EXPECT_TRUE(answered_at_once(rebuild(4, 2)));
  EXPECT_EQ(stage_.finish(spare).set->id, (SetName{"m2", Version(2)}));
  EXPECT_EQ(entries(), before + 1);
}

TEST_F(PooledSpares, TheNextCallCollectsTheMeetingOfOneThatTimedOut) {
  EXPECT_THAT(stage_.finish(wait_for_any("m", 1s)).message, testing::HasSubstr("no set took"));
  crash_in(1);
  EXPECT_EQ(stage_.finish(wait_for_any("m", 1s)).status, PSET_TIMED_OUT);
  stage_.finish(rebuild(2, 1));
  const Answer met = stage_.finish(wait_for_any());
  EXPECT_EQ(met.set->id.name, "m1");
  EXPECT_EQ(met.meeting, 1);
}

TEST_F(PooledSpares, ItCollectsAMeetingThatItsOfferHasLetHoldAtOnce) {
  for (const uint32_t rank : {uint32_t{4}, uint32_t{kSpare}})
    stage_.call(*ranks_[rank], OfferCall{"m2"});
  const Pending spare = wait_for_any();
  stage_.run_for(1s);
  crash_in(2);
  EXPECT_TRUE(answered_at_once(spare));
}

TEST_F(PooledSpares, ASetThatHasMetComesBeforeALargerOneThatHasNot) {
  std::vector<uint32_t> all;
  for (uint32_t rank = 0; rank < kSpare; ++rank) all.push_back(ranks_[rank]->id().value);
  stage_.publish(*ranks_[0], create("all", all));
  const Pending spare = wait_for_any("");
  crash_in(3);
  stage_.finish(rebuild(6, 3));
  EXPECT_EQ(stage_.finish(spare).set->id.name, "m3");
}

TEST_F(PooledSpares, ASetWithoutThePrefixIsLeftAlone) {
  const Pending spare = wait_for_any("m1", 2s);
  crash_in(0);
  const Pending member = rebuild(0, 0);
  EXPECT_EQ(stage_.finish(spare).status, PSET_TIMED_OUT);
  EXPECT_FALSE(member->has_value());
}

TEST_F(PooledSpares, AfterAVoidAlarmItGoesToTheSetThatTakesIt) {
  const Pending spare = wait_for_any();
  const Machine victims = ranks_[1]->program().machine();
  crash_in(0);
  stage_.run_for(1ms);
  // The next coordinator does not hear of that death in time, and gives the spare to another set.
  stage_.daemon(victims).pause();
  stage_.kill_daemon(stage_.coordinator());
  ranks_[3]->program().kill();
  EXPECT_EQ(stage_.finish(rebuild(2, 1)).status, PSET_OK);
  EXPECT_EQ(stage_.finish(spare).set->id.name, "m1");
}

}  // namespace
}  // namespace pset::sim
