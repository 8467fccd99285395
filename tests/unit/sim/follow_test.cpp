// Which processes an entry wakes.
#include "ensemble.hpp"

namespace pset::sim {
namespace {

class Follows : public Ensemble {
 protected:
  Follows() {
    ranks_[0]->follow("m0");
    stage_.run_for(1s);
  }

  // Whether a meeting of that set wakes rank 0, which follows m0.
  bool is_woken_by_meeting(uint32_t set) {
    stage_.run_for(1s);
    const uint64_t before = ranks_[0]->program().wake_ups();
    stage_.finish(meet(set));
    stage_.run_for(1s);
    return ranks_[0]->program().wake_ups() != before;
  }
};

TEST_F(Follows, OtherSetsRepairsMeetingsAndCommitsWakeOnlyThoseWhoFollowEverything) {
  const uint64_t follower = ranks_[0]->program().wake_ups();
  const uint64_t other = ranks_[1]->program().wake_ups();
  stage_.finish(meet(1));
  stage_.finish(commit(2, 7));
  const Pending spare = rebuild(kSpare, 3);
  crash_in(3);
  stage_.finish(rebuild(6, 3));
  stage_.run_for(1s);
  EXPECT_EQ(ranks_[0]->program().wake_ups(), follower);
  EXPECT_GT(ranks_[1]->program().wake_ups(), other);
  EXPECT_EQ(stage_.call(*ranks_[0], LookupCall{{"m3", Version(2)}}, 0s).status, PSET_OK);
}

TEST_F(Follows, AFollowerHearsOfItsOwnSetAndItsOwnRequestsAtOnce) {
  EXPECT_TRUE(answered_at_once(meet(0)));
  EXPECT_TRUE(answered_at_once(stage_.start(*ranks_[0], CommitCall{{first(1), 7}})));
  EXPECT_TRUE(answered_at_once(stage_.start(*ranks_[0], create("new"))));
  EXPECT_TRUE(answered_at_once(stage_.start(*ranks_[0], LeaveCall{})));
}

TEST_F(Follows, ALookupOfAVersionThatACheckHasForetoldIsAnsweredAtOnce) {
  const Pending spare = rebuild(kSpare, 1);
  ranks_[3]->program().kill();
  ASSERT_TRUE(stage_.eventually([&] { return ranks_[0]->check(first(1)) == PSET_STATE_CHANGED; }));
  const Pending found = stage_.start(*ranks_[0], LookupCall{{"m1", Version(2)}});
  ASSERT_TRUE(answered_at_once(found));
  EXPECT_EQ(stage_.finish(found).status, PSET_OK);
}

TEST_F(Follows, ASetThatItHasCheckedWakesItFromThenOn) {
  EXPECT_FALSE(is_woken_by_meeting(1));
  EXPECT_EQ(ranks_[0]->check(first(1)), PSET_STATE_UNCHANGED);
  EXPECT_TRUE(is_woken_by_meeting(1));
  EXPECT_FALSE(is_woken_by_meeting(2));
}

TEST_F(Follows, AnAttachmentThatFollowsNoSetKeepsItsWholeProgramAwake) {
  Process& tool = ranks_[0]->program().open(0, PSET_ROLE_OBSERVER);
  stage_.call(tool, JoinCall{});
  EXPECT_TRUE(is_woken_by_meeting(1));
  tool.follow("m2");
  EXPECT_FALSE(is_woken_by_meeting(1));
  EXPECT_TRUE(is_woken_by_meeting(2));
}

TEST_F(Follows, ARestartedDaemonIsToldAgain) {
  Daemon& daemon = stage_.daemon(ranks_[0]->program().machine());
  daemon.crash(Daemon::Exit::kKilled);
  daemon.start();
  stage_.settle();
  EXPECT_FALSE(is_woken_by_meeting(1));
  EXPECT_TRUE(is_woken_by_meeting(0));
}

TEST(RetiredFollower, IsWokenByItsEvictionThoughItAttachedInTheEntryThatRetiredItsNode) {
  Stage stage(5);
  Process& rank = stage.attach(stage.coordinator(), 0);
  for (Daemon& daemon : stage.cluster.daemons()) daemon.set_sync_time(20ms);
  const Machine machine = stage.leaves().back();
  stage.population.excuse(machine);
  Process& spare = stage.population.start_program(machine).open(1, PSET_ROLE_SPARE);
  spare.follow("ocean");
  // The attach and the retirement both wait for this entry, and so share the next.
  stage.start(rank, create("ice"));
  stage.run_for(1ms);
  const Pending joined = stage.start(spare, JoinCall{});
  stage.run_for(2ms);
  stage.cluster.retire(stage.coordinator(), {machine});
  ASSERT_EQ(stage.finish(joined).status, PSET_OK);
  // A program that is not woken reads its mail after half a second.
  EXPECT_TRUE(stage.eventually([&] { return !spare.in(); }, 450ms));
}

}  // namespace
}  // namespace pset::sim
