// The layout's limits on meetings and on the start, and the limit on being out of touch.
#include "stage.hpp"

namespace pset::sim {
namespace {

// Rank 1 is in "ocean" and in "io", whose other member has left, so that no meeting on it can hold.
class BesideAVacancy : public testing::Test {
 protected:
  BesideAVacancy() { stage.call(*ranks[2], LeaveCall{}); }

  bool is_evicted_from_a_meeting_on_ocean() {
    stage.start(*ranks[0], RebuildCall{"ocean"});
    return stage.eventually([&] { return !ranks[1]->in(); }, 7s);
  }

  Stage stage{{.nodes = 3},
              {.sets = {{"ocean", {{0, 2, 1}}}, {"io", {{1, 2, 1}}}}, .meeting_limit = 2s}};
  std::vector<Process*> ranks = stage.attach_ranks(3);
};

TEST_F(BesideAVacancy, AnArrivalWhoseCallGaveUpIsNoExcuse) {
  EXPECT_EQ(stage.call(*ranks[1], RebuildCall{"io"}, 200ms).status, PSET_TIMED_OUT);
  EXPECT_TRUE(is_evicted_from_a_meeting_on_ocean());
}

TEST_F(BesideAVacancy, AnOfferIsNoExcuse) {
  stage.call(*ranks[1], OfferCall{"io"});
  EXPECT_TRUE(is_evicted_from_a_meeting_on_ocean());
}

TEST_F(BesideAVacancy, OneWhoWaitsThereAgainIsExcused) {
  stage.call(*ranks[1], OfferCall{"io"});
  stage.run_for(5s);
  stage.start(*ranks[1], RebuildCall{"io"});
  EXPECT_FALSE(is_evicted_from_a_meeting_on_ocean());
}

TEST_F(BesideAVacancy, OneWhoWaitsThereInShortCallsIsExcused) {
  stage.start(*ranks[0], RebuildCall{"ocean"});
  for (int turn = 0; turn < 10; ++turn) {
    EXPECT_EQ(stage.call(*ranks[1], RebuildCall{"io"}, 100ms).status, PSET_TIMED_OUT);
    stage.run_for(1500ms);
  }
}

// Ranks 1 and 2 are also in "io", and rank 0 waits for them in "ocean".
class MeetingLimitOnSlowDisks : public testing::Test {
 protected:
  MeetingLimitOnSlowDisks() { stage.start(*ranks[0], RebuildCall{"ocean"}); }

  void hang_disks(bool hang) {
    for (Daemon& daemon : stage.cluster.daemons()) daemon.set_disk_hung(hang);
  }

  Stage stage{{.nodes = 3},
              {.sets = {{"ocean", {{0, 3, 1}}}, {"io", {{1, 2, 1}}}}, .meeting_limit = 2s}};
  std::vector<Process*> ranks = stage.attach_ranks(3);
};

TEST_F(MeetingLimitOnSlowDisks, LeavesOutAStall) {
  hang_disks(true);
  for (const int rank : {1, 2}) stage.start(*ranks[rank], RebuildCall{"io"});
  stage.run_for(3s);
  hang_disks(false);
  stage.run_for(1500ms);
  EXPECT_EQ(stage.version("ocean"), 1);
  stage.run_for(1s);
  EXPECT_THAT(stage.members("ocean"), testing::Not(testing::Contains(2)));
}

TEST_F(MeetingLimitOnSlowDisks, StillEndsThoughARoundIsAlwaysUnderWay) {
  for (Daemon& daemon : stage.cluster.daemons()) daemon.set_sync_time(1s);
  Process& author = stage.observer(0);
  for (int turn = 0; turn < 10; ++turn) stage.publish(author, create(fmt::format("s{}", turn)));
  EXPECT_THAT(stage.members("ocean"), testing::Not(testing::Contains(2)));
}

TEST_F(MeetingLimitOnSlowDisks, StillEndsThoughAShortRoundIsAlwaysUnderWay) {
  for (Daemon& daemon : stage.cluster.daemons()) daemon.set_sync_time(300ms);
  Process& author = stage.observer(0);
  for (int turn = 0; turn < 40; ++turn) stage.publish(author, create(fmt::format("s{}", turn)));
  EXPECT_THAT(stage.members("ocean"), testing::Not(testing::Contains(2)));
}

TEST_F(MeetingLimitOnSlowDisks, HoldsOnANodeWhoseDiskIsFull) {
  const Machine home = stage.coordinator() == 1 ? 2 : 1;
  stage.daemon(home).set_disk_full(true);
  stage.publish(stage.observer(0), create("ice"));
  EXPECT_TRUE(stage.eventually([&] { return !ranks[home]->in(); }, 2500ms));
}

TEST(MeetingLimit, SparesAMemberWhoseDaemonIsPaused) {
  Stage stage({.nodes = 3}, {.sets = {{"ocean", {{0, 3, 1}}}}, .meeting_limit = 2s});
  const std::vector<Process*> ranks = stage.attach_ranks(3);
  Daemon& paused = stage.daemon(stage.leaves().at(0));
  paused.pause();
  for (Process* rank : ranks) stage.start(*rank, RebuildCall{"ocean"});
  stage.run_for(3s);
  paused.resume();
  stage.run_for(3s);
  EXPECT_EQ(stage.members("ocean"), (std::vector<uint32_t>{1, 2, 3}));
}

TEST(MeetingLimit, SparesAMemberWhoseDaemonIsBackJustAsTheTimeIsUp) {
  for (Duration pause = 1900ms; pause < 2050ms; pause += 10ms) {
    Stage stage({.nodes = 3}, {.sets = {{"ocean", {{0, 3, 1}}}}, .meeting_limit = 2s});
    const std::vector<Process*> ranks = stage.attach_ranks(3);
    const Machine home = stage.leaves().at(0);
    stage.daemon(home).pause();
    for (Process* rank : ranks) {
      if (rank != ranks[home]) stage.start(*rank, RebuildCall{"ocean", 0, Version(1)});
    }
    stage.run_for(pause);
    stage.daemon(home).resume();
    stage.run_for(200ms);  // it ends its step, and sees the new version
    EXPECT_EQ(stage.call(*ranks[home], RebuildCall{"ocean"}).status, PSET_OK);
  }
}

TEST(MeetingLimit, SparesAMemberWhoseDaemonAnswersButLacksTheVersion) {
  Stage stage({.nodes = 3}, {.sets = {{"ocean", {{0, 3, 1}}}}, .meeting_limit = 2s});
  const std::vector<Process*> ranks = stage.attach_ranks(3);
  Daemon& laggard = stage.daemon(stage.leaves().at(0));
  Process& author = stage.observer(stage.coordinator());
  stage.cluster.network().set_narrow(laggard.machine(), true);
  for (int turn = 0; turn < 150; ++turn) {
    Publish publish;
    for (int set = 0; set < 50; ++set)
      publish.edits.push_back({.set = {fmt::format("{:030}-{}", turn, set)}});
    stage.publish(author, {std::make_shared<Submission>(publish)});
  }
  for (Daemon& daemon : stage.cluster.daemons()) daemon.link().set_rate(50'000);
  stage.cluster.network().set_narrow(laggard.machine(), false);
  for (Process* rank : ranks) stage.start(*rank, RebuildCall{"ocean", 0, Version(1)});
  stage.run_for(5s);
  ASSERT_EQ(laggard.node().directory().view().last_version("ocean"), Version(1));
  EXPECT_TRUE(laggard.status().good_standing);
  stage.run_for(20s);
  EXPECT_EQ(stage.members("ocean"), (std::vector<uint32_t>{1, 2, 3}));
}

TEST(MeetingLimit, CountsThatMemberAmongThoseWhoMayNotKnowOfTheMeeting) {
  Stage stage({.nodes = 3}, {.sets = {{"ocean", {{0, 3, 1}}}}, .meeting_limit = 2s});
  const std::vector<Process*> ranks = stage.attach_ranks(3);
  for (Process* rank : ranks) stage.start(*rank, RebuildCall{"ocean"});
  stage.run_for(1s);
  stage.start(*ranks[stage.coordinator()], RebuildCall{"ocean"});
  stage.daemon(stage.leaves().at(0)).pause();
  stage.run_for(2500ms);
  EXPECT_EQ(stage.version("ocean"), 2);
  EXPECT_EQ(stage.members("ocean"), (std::vector<uint32_t>{1, 2, 3}));
}

TEST(MeetingLimit, HoldsWhileADaemonFetchesOnlyTheArchive) {
  Stage stage({.nodes = 3, .compaction = {.period_bytes = 200, .snapshot_share = SIZE_MAX}},
              {.sets = {{"ocean", {{0, 3, 1}}}}, .meeting_limit = 2s});
  const std::vector<Process*> ranks = stage.attach_ranks(3);
  const Machine home = stage.leaves().at(0);
  for (int turn = 0; turn < 100; ++turn) stage.publish(*ranks[0], create(fmt::format("s{}", turn)));
  stage.run_for(2s);
  stage.population.excuse_all();
  stage.kill_daemon(home);
  stage.daemon(home).disk().roll_back(0);
  stage.daemon(home).set_sync_time(5s);
  stage.daemon(home).start();
  stage.run_for(500ms);
  ASSERT_EQ(stage.daemon(home).status().commit, stage.cluster.ledger().last());
  stage.start(*ranks[stage.coordinator()], RebuildCall{"ocean"});
  stage.run_for(2500ms);
  EXPECT_THAT(stage.members("ocean"), testing::Not(testing::Contains(home + 1)));
}

TEST(AProgramsEnd, DoesNotOvertakeTheDeathsOfABurst) {
  Layout layout = ocean_of(9);
  layout.sets[0].repair = PSET_REPAIR_SHRINK;
  Stage stage({.nodes = 3}, layout);
  const std::vector<Process*> ranks = stage.attach_ranks(9);
  for (Process* rank : ranks) stage.start(*rank, RebuildCall{"ocean"});
  stage.run_for(1s);
  for (Process* rank : std::span(ranks).subspan(1)) {
    rank->program().kill();
    stage.run_for(150ms);
  }
  ASSERT_GT(stage.call(*ranks[0], LatestCall{}).view->find("ocean")->members.size(), 1U);
  EXPECT_EQ(stage.call(*ranks[0], EndCall{{.by_program = true}}).status, PSET_OK);
  EXPECT_EQ(stage.daemon(0).node().directory().concluded().value_or(End()).status, kResultsLost);
}

TEST(AnOffer, ARebuildThatTimesOutNamesTheMissingRanks) {
  Stage stage({.nodes = 3}, ocean_of(2));
  Process& offering = *stage.attach_ranks(2)[0];
  stage.call(offering, OfferCall{"ocean"});
  EXPECT_THAT(stage.call(offering, RebuildCall{"ocean"}, 2s).message,
              testing::HasSubstr("missing ranks: 1"));
}

Layout starting_within(Duration limit) {
  Layout layout = ocean_of(2);
  layout.startup_limit = limit;
  return layout;
}

TEST(StartUpLimit, GoesOnAcrossAnElectionWhateverTheWallClocksSay) {
  for (uint32_t nodes = 3; nodes < 10; ++nodes) {  // each size draws other clocks
    Stage stage({.nodes = nodes, .wall_skew = 10h}, starting_within(20s));
    stage.attach(stage.leaves().front(), 0);
    stage.run_for(10s);
    stage.power_off(stage.coordinator());
    stage.run_for(9s);
    EXPECT_EQ(stage.version("ocean"), 0);
    stage.run_for(3s);
    EXPECT_EQ(stage.version("ocean"), 1);
  }
}

TEST(StartUpLimit, LeavesOutASuspension) {
  Stage stage({.nodes = 1}, starting_within(10s));
  stage.attach(0, 0);
  stage.daemon(0).pause();
  stage.run_for(20s);
  stage.daemon(0).resume();
  stage.attach(0, 9, PSET_ROLE_SPARE);
  stage.run_for(5s);
  EXPECT_EQ(stage.version("ocean"), 0);
}

TEST(StartUpLimit, StartsAgainAfterAHold) {
  Stage stage({.nodes = 1}, starting_within(10s));
  stage.attach(0, 0);
  stage.staff.submit(0, Hold{});
  stage.run_for(20s);
  stage.staff.release({0}, 1s);
  stage.run_for(9s);
  EXPECT_EQ(stage.version("ocean"), 0);
  stage.run_for(2s);
  EXPECT_EQ(stage.version("ocean"), 1);
}

}  // namespace
}  // namespace pset::sim
