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

TEST_F(QuietJob, RepairsOfTwoSetsShareOneEntryWithBothOutcomes) {
  std::vector<Pending> calls;
  for (const uint32_t spare : {kSpare, kSpare + 1})
    calls.push_back(stage_.start(*ranks_[spare], RebuildCall{.prefix = "m"}));
  const uint64_t before = entries();
  crash_in(0);
  stage_.run_for(2ms);
  crash_in(1);
  stage_.run_for(4ms);
  ASSERT_EQ(entries(), before);
  EXPECT_EQ(ranks_[0]->check(first(1)), PSET_STATE_CHANGED);  // Its node has heard both alarms.
  calls.push_back(rebuild(0, 0));
  stage_.run_for(2ms);
  calls.push_back(rebuild(2, 1));
  for (const Pending& call : calls) EXPECT_TRUE(answered_at_once(call));
  EXPECT_EQ(entries(), before + 1);
}

TEST_F(QuietJob, ASlowSetDoesNotHoldUpAQuickOnesRepair) {
  for (const uint32_t spare : {kSpare, kSpare + 1})
    stage_.start(*ranks_[spare], RebuildCall{.prefix = "m"});
  crash_in(0);
  crash_in(1);
  EXPECT_TRUE(answered_at_once(rebuild(2, 1)));
  stage_.run_for(1s);
  EXPECT_TRUE(answered_at_once(rebuild(0, 0)));
}

TEST_F(QuietJob, ABarrierInALoopNeverWaitsForABeat) {
  for (int step = 0; step < 500; ++step) {
    const Pending first_set = meet(0);
    const Pending second_set = meet(1);
    ASSERT_TRUE(answered_at_once(first_set) && answered_at_once(second_set)) << step;
    stage_.run_for(1ms);
  }
}

// Here the work of two sets is enough to make the job busy.
class BusyJob : public Ensemble {
 protected:
  BusyJob() : Ensemble(busy_shape()) {
    for (const Pending& done : {commit(2, 1), commit(3, 1)}) stage_.finish(done);
    await_beat();
  }

  static Shape busy_shape() {
    Shape busy = shape();
    busy.quiet_work = 1;
    return busy;
  }
};

TEST_F(BusyJob, MeetingsAndCommitsShareOneEntryWithTheNextBeat) {
  const uint64_t before = entries();
  std::vector<Pending> calls;
  for (uint32_t set = 0; set < kSets; ++set) {
    calls.push_back(set % 2 == 0 ? meet(set) : commit(set, 7));
    stage_.run_for(10ms);
  }
  EXPECT_EQ(entries(), before);
  await_beat();
  for (const Pending& call : calls) EXPECT_TRUE(call->has_value());
  EXPECT_EQ(entries(), before + 1);
}

TEST_F(BusyJob, CommitsThatShareAnEntryAreAllKept) {
  for (const Pending& done : {commit(0, 7), commit(1, 8)}) stage_.finish(done);
  // The next coordinator knows of them only from the log.
  stage_.kill_daemon(stage_.coordinator());
  EXPECT_EQ(stage_.finish(meet(0)).value, 7);
  EXPECT_EQ(stage_.finish(meet(1)).value, 8);
}

TEST_F(BusyJob, APublishDoesNotWaitForTheBeat) {
  commit(0, 7);
  EXPECT_TRUE(answered_at_once(stage_.start(*ranks_[2], create("new"))));
}

TEST_F(BusyJob, ItIsQuietAgainAfterASecond) {
  stage_.run_for(1s);
  await_beat();
  EXPECT_TRUE(answered_at_once(meet(0)));
}

TEST_F(BusyJob, ACommitThatWaitsIsNotOvertakenByItsOwnSetsRepair) {
  const Pending saved = commit(0, 7);
  stage_.run_for(10ms);
  ASSERT_FALSE(saved->has_value());
  crash_in(0);
  EXPECT_EQ(stage_.finish(saved).status, PSET_OK);
  rebuild(kSpare, 0);
  EXPECT_EQ(stage_.finish(rebuild(0, 0)).value, 7);
}

TEST_F(BusyJob, NorIsItByARenewalOrALeave) {
  const Pending renewed = commit(0, 7);
  const Pending left = commit(1, 7);
  stage_.run_for(10ms);
  stage_.start(*ranks_[1], RebuildCall{"m0", PSET_NO_VALUE, Version(1)});
  stage_.run_for(10ms);
  ASSERT_FALSE(left->has_value());
  stage_.start(*ranks_[3], LeaveCall{});
  EXPECT_EQ(stage_.finish(renewed).status, PSET_OK);
  EXPECT_EQ(stage_.finish(left).status, PSET_OK);
}

TEST_F(BusyJob, AnotherSetsCommitStaysOutOfARepair) {
  const Pending other = commit(1, 7);
  rebuild(kSpare, 0);
  stage_.run_for(10ms);
  const uint64_t before = entries();
  crash_in(0);
  EXPECT_TRUE(answered_at_once(rebuild(0, 0)));
  EXPECT_EQ(entries(), before + 1);
  EXPECT_EQ(stage_.finish(other).status, PSET_OK);
}

TEST_F(BusyJob, ACommitThatIsTooLateIsToldSoWithoutABeat) {
  crash_in(0);
  const Pending late = commit(0, 7);
  ASSERT_TRUE(stage_.eventually([&] { return late->has_value(); }, 2 * kAtOnce));
  EXPECT_EQ(stage_.finish(late).status, PSET_SUPERSEDED);
}

}  // namespace
}  // namespace pset::sim
