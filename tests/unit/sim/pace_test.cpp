// When meetings and commits get their rounds.
#include "ensemble.hpp"

namespace pset::sim {
namespace {

using QuietJob = Ensemble;

TEST_F(QuietJob, AnotherSetsMeetingDoesNotCostARepairItsAlarm) {
  const Pending spare = rebuild(kSpare, 0);
  crash_in(0);
  const uint64_t before = entries();
  const Pending other = meet(1);
  stage_.run_for(5ms);
  EXPECT_EQ(entries(), before);
  EXPECT_TRUE(answered_at_once(rebuild(0, 0)));
  EXPECT_TRUE(answered_at_once(other));
  EXPECT_EQ(entries(), before + 2);
}

TEST_F(QuietJob, AMemberThatWaitsAtAnotherMeetingDoesNotHoldUpItsRepair) {
  stage_.publish(*ranks_[0], create("pair", {ranks_[0]->id().value, ranks_[2]->id().value}));
  const MeetCall pair{{"pair", Version(1)}};
  stage_.start(*ranks_[2], RebuildCall{"pair"});
  stage_.call(*ranks_[0], RebuildCall{"pair"});
  crash_in(0);
  stage_.start(*ranks_[2], pair);
  EXPECT_TRUE(answered_at_once(stage_.start(*ranks_[0], pair)));
}

}  // namespace
}  // namespace pset::sim
