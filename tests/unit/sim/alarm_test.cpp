// A repair that is foretold by an alarm, and each way in which that can turn out.
#include "stage.hpp"

namespace pset::sim {
namespace {

const SetName kFirst{"ocean", Version(1)};
// Well under the time for which a repair waits for arrivals.
constexpr Duration kAtOnce = 15ms;

// Three ranks have met on ocean@1, and a spare waits. None runs beside the coordinator.
class Alarms : public ::testing::Test {
 protected:
  Alarms() {
    const Machines followers = stage_.cluster.all_but({stage_.coordinator()});
    for (uint32_t rank = 0; rank < 4; ++rank)
      ranks_.push_back(&stage_.attach(followers[rank], rank));
    spare_ = rebuild(3, PSET_NO_VALUE);
    for (const Pending& met : {rebuild(0, 0), rebuild(1, 0), rebuild(2, 0)}) stage_.finish(met);
    stage_.settle();
    stage_.cluster.on_send = [this](const Message& message) {
      const auto* down = std::get_if<Down>(&message.body);
      const auto* decision = down ? std::get_if<Decision>(&down->wave->question) : nullptr;
      if (decision && decision->alarm) alarms_.insert(decision->alarm->entry);
    };
  }

  Pending rebuild(uint32_t rank, int64_t value) {
    return stage_.start(*ranks_[rank], RebuildCall{"ocean", value});
  }
  // Until rank 0's check has told it, ahead of the version.
  void kill_rank_2() {
    ranks_[2]->program().kill();
    ASSERT_TRUE(stage_.eventually([&] { return ranks_[0]->check(kFirst) == PSET_STATE_CHANGED; }));
    stage_.run_for(1ms);
    ASSERT_EQ(stage_.version("ocean"), 1);
  }
  // The reader is given the first repair's version before it meets on it.
  void repair_twice_with_a_latest_by(uint32_t reader) {
    stage_.start(stage_.attach(0, 4), RebuildCall{"ocean"});
    kill_rank_2();
    stage_.run_for(1s);
    ASSERT_EQ(stage_.call(*ranks_[reader], LatestCall{}).view->last_version("ocean"), Version(2));
    for (const Pending& met : {rebuild(0, 1), rebuild(1, 1)}) stage_.finish(met);
    ranks_[1]->program().kill();
    ASSERT_TRUE(stage_.eventually([&] { return stage_.version("ocean") == 3; }));
  }
  [[nodiscard]] bool answered_at_once(const Pending& pending) {
    return stage_.eventually([&] { return pending->has_value(); }, kAtOnce);
  }
  [[nodiscard]] uint64_t entries() { return stage_.cluster.ledger().last().value; }

  Stage stage_{{.nodes = 5}, ocean_of(3)};
  std::vector<Process*> ranks_;
  Pending spare_;
  std::set<Index> alarms_;
};

TEST_F(Alarms, OneEntryHoldsTheVersionAndTheOutcome) {
  const uint64_t before = entries();
  kill_rank_2();
  for (const Pending& pending : {rebuild(0, 7), rebuild(1, 5), spare_}) {
    ASSERT_TRUE(answered_at_once(pending));
    const Answer met = stage_.finish(pending);
    EXPECT_EQ(met.set->id.version, Version(2));
    EXPECT_EQ(met.value, 5);
  }
  EXPECT_EQ(entries(), before + 1);
}

TEST_F(Alarms, ASlowMemberHoldsBackNeitherTheVersionNorTheOthersValues) {
  kill_rank_2();
  const Pending early = rebuild(0, 3);
  EXPECT_TRUE(stage_.eventually([&] { return stage_.version("ocean") == 2; }, 25ms + kAtOnce));
  stage_.run_for(1s);
  EXPECT_FALSE(early->has_value());
  EXPECT_EQ(stage_.finish(rebuild(1, 9)).value, 3);
}

TEST_F(Alarms, AnAlarmThatALaterWaveHasOvertakenIsStillHeard) {
  const Machine coordinator = stage_.coordinator();
  const Machine late = stage_.cluster.all_but({coordinator})[0];
  Process& reader = stage_.observer(coordinator);
  stage_.run_for(1s);
  Message alarm;
  stage_.cluster.on_send = [&, note = stage_.cluster.on_send](const Message& message) {
    if (alarms_.empty()) alarm = message;
    note(message);
  };
  const auto cut = stage_.cluster.cut({coordinator}, {late});
  ranks_[2]->program().kill();
  ASSERT_TRUE(stage_.eventually([&] { return !alarms_.empty(); }));
  stage_.run_for(1ms);
  stage_.cluster.mend(cut);
  stage_.call(reader, LatestCall{});
  stage_.run_for(1ms);
  ASSERT_EQ(ranks_[0]->check(kFirst), PSET_STATE_UNCHANGED);
  std::get<Down>(alarm.body).arc = {};
  stage_.daemon(late).deliver(coordinator, alarm);
  stage_.run_for(1ms);
  ASSERT_EQ(stage_.version("ocean"), 1);
  EXPECT_EQ(ranks_[0]->check(kFirst), PSET_STATE_CHANGED);
}

TEST_F(Alarms, AMemberThatWaitsHasTheVersionAtOnce) {
  const Pending next = stage_.start(*ranks_[1], WaitCall{});
  ranks_[2]->program().kill();
  EXPECT_TRUE(answered_at_once(next));
}

TEST_F(Alarms, TheSpareThatJoinsHasTheVersionAtOnce) {
  while (stage_.call(*ranks_[3], WaitCall{}, 1ms).status == PSET_OK) continue;
  const Pending next = stage_.start(*ranks_[3], WaitCall{});
  ranks_[2]->program().kill();
  EXPECT_TRUE(answered_at_once(next));
}

TEST_F(Alarms, AMemberThatOnlyPollsLatestHasTheVersionAtOnce) {
  kill_rank_2();
  stage_.call(*ranks_[1], LatestCall{});
  EXPECT_TRUE(stage_.eventually([&] { return stage_.version("ocean") == 2; }, kAtOnce));
}

TEST_F(Alarms, OtherReadersCostTheRepairNoRound) {
  Process& observer = stage_.observer(0);
  ASSERT_EQ(ranks_[1]->check(kFirst), PSET_STATE_UNCHANGED);
  Process& watcher = stage_.observer(0);
  stage_.call(watcher, WaitCall{});
  stage_.start(watcher, WaitCall{});
  const uint64_t before = entries();
  kill_rank_2();
  for (Process* reader : {&observer, ranks_[1]}) {
    EXPECT_EQ(stage_.call(*reader, LatestCall{}).view->last_version("ocean"), Version(1));
  }
  for (const Pending& met : {rebuild(0, 1), rebuild(1, 1)}) stage_.finish(met);
  EXPECT_EQ(entries(), before + 1);
}

TEST_F(Alarms, ALatestBesideARebuildWaitsForTheMeetingsEntry) {
  const uint64_t before = entries();
  kill_rank_2();
  rebuild(0, 1);
  const Pending latest = stage_.start(*ranks_[0], LatestCall{});
  stage_.run_for(5ms);
  stage_.finish(rebuild(1, 1));
  ASSERT_TRUE(answered_at_once(latest));
  EXPECT_EQ(stage_.finish(latest).view->last_version("ocean"), Version(2));
  EXPECT_EQ(entries(), before + 1);
}

TEST_F(Alarms, APublishBesideARebuildFollowsTheMeetingsEntry) {
  kill_rank_2();
  const Pending met = rebuild(0, 1);
  const Pending published = stage_.start(*ranks_[0], create("other"));
  stage_.run_for(kAtOnce);
  EXPECT_EQ(stage_.version("ocean"), 1);
  for (const Pending& pending : {rebuild(1, 1), met, published}) {
    ASSERT_TRUE(answered_at_once(pending));
    EXPECT_EQ(stage_.finish(pending).status, PSET_OK);
  }
}

TEST_F(Alarms, APublishBesideARebuildIsNotRefusedWhenDisksAreSlow) {
  kill_rank_2();
  for (Daemon& daemon : stage_.cluster.daemons()) daemon.set_sync_time(2500ms);
  rebuild(0, 1);
  EXPECT_EQ(stage_.call(*ranks_[0], create("other")).status, PSET_OK);
}

TEST_F(Alarms, AnOnlookersChangeGivesWayToPromptMembers) {
  Process& onlooker = stage_.observer(stage_.coordinator());
  stage_.run_for(1s);
  ranks_[2]->program().kill();
  ASSERT_TRUE(stage_.eventually([&] {
    return ranks_[0]->check(kFirst) == PSET_STATE_CHANGED &&
           ranks_[1]->check(kFirst) == PSET_STATE_CHANGED;
  }));
  const Pending published = stage_.start(onlooker, create("other"));
  rebuild(0, 1);
  EXPECT_FALSE(stage_.finish(rebuild(1, 1)).view->find("other"));
  EXPECT_TRUE(answered_at_once(published));
}

TEST_F(Alarms, AChangeGivesWayToAMeetingThatHadNoAlarmToo) {
  Process& onlooker = stage_.observer(stage_.coordinator());
  repair_twice_with_a_latest_by(0);
  ASSERT_EQ(alarms_.size(), 1);
  const Pending published = stage_.start(onlooker, create("other"));
  ASSERT_TRUE(stage_.eventually([&] {
    return ranks_[0]->check({"ocean", Version(2)}) == PSET_STATE_CHANGED &&
           ranks_[3]->check({"ocean", Version(2)}) == PSET_STATE_CHANGED;
  }));
  rebuild(0, 1);
  EXPECT_EQ(stage_.finish(rebuild(3, 1)).set->id.version, Version(3));
  EXPECT_FALSE(published->has_value());
  EXPECT_TRUE(answered_at_once(published));
}

TEST_F(Alarms, AMemberThatPublishesBeforeItMeetsWaitsOnlyBriefly) {
  repair_twice_with_a_latest_by(0);
  EXPECT_TRUE(answered_at_once(stage_.start(*ranks_[0], create("other"))));
}

TEST_F(Alarms, APollByAMemberThatChecksCostsTheRepairNoRound) {
  ASSERT_EQ(ranks_[1]->check(kFirst), PSET_STATE_UNCHANGED);
  const uint64_t before = entries();
  kill_rank_2();
  stage_.call(*ranks_[1], WaitCall{}, 0ms);
  stage_.run_for(5ms);
  for (const Pending& met : {rebuild(0, 1), rebuild(1, 1)}) stage_.finish(met);
  EXPECT_EQ(entries(), before + 1);
}

TEST_F(Alarms, AMemberThatReadsAVersionByChanceGetsTheNextAlarm) {
  ASSERT_EQ(ranks_[1]->check(kFirst), PSET_STATE_UNCHANGED);
  repair_twice_with_a_latest_by(1);
  EXPECT_EQ(alarms_.size(), 2);
}

TEST_F(Alarms, AMemberThatReadsAVersionAfterItsCheckGetsNoSecondAlarm) {
  repair_twice_with_a_latest_by(0);
  EXPECT_EQ(alarms_.size(), 1);
}

TEST_F(Alarms, WhoeverWasToldFindsTheVersionInALatest) {
  kill_rank_2();
  const Pending latest = stage_.start(*ranks_[0], LatestCall{});
  ASSERT_TRUE(answered_at_once(latest));
  EXPECT_EQ(stage_.finish(latest).view->last_version("ocean"), Version(2));
}

TEST_F(Alarms, WhoeverWasToldCanLookTheVersionUp) {
  kill_rank_2();
  const Pending lookup = stage_.start(*ranks_[0], LookupCall{{"ocean", Version(2)}});
  ASSERT_TRUE(answered_at_once(lookup));
  EXPECT_EQ(stage_.finish(lookup).status, PSET_OK);
}

TEST_F(Alarms, AMeetingOnTheOldVersionIsSupersededAtOnce) {
  kill_rank_2();
  const Pending meeting = stage_.start(*ranks_[1], MeetCall{kFirst});
  ASSERT_TRUE(answered_at_once(meeting));
  EXPECT_EQ(stage_.finish(meeting).status, PSET_SUPERSEDED);
}

TEST_F(Alarms, AnotherChangeTakesTheRepairAlong) {
  kill_rank_2();
  EXPECT_TRUE(answered_at_once(stage_.start(*ranks_[1], create("other"))));
  EXPECT_EQ(stage_.version("ocean"), 2);
}

TEST_F(Alarms, ASecondDeathSharesTheEntryOfTheFirst) {
  const uint64_t before = entries();
  kill_rank_2();
  ranks_[1]->program().kill();
  EXPECT_TRUE(stage_.eventually([&] { return stage_.version("ocean") == 3; }, kAtOnce));
  EXPECT_EQ(entries(), before + 1);
}

TEST_F(Alarms, MembersThatWaitForVersionsGetNoSecondAlarm) {
  stage_.start(stage_.attach(0, 4), RebuildCall{"ocean"});
  ranks_[2]->program().kill();
  ASSERT_EQ(stage_.call(*ranks_[0], WaitCall{}).view->last_version("ocean"), Version(2));
  const Pending met = rebuild(0, 1);
  rebuild(1, 1);
  stage_.run_for(1s);
  ranks_[1]->program().kill();
  EXPECT_TRUE(stage_.eventually([&] { return stage_.version("ocean") == 3; }, kAtOnce));
  EXPECT_EQ(alarms_.size(), 1);
}

// The renewal's only asker dies with it, so no later coordinator has a reason of its own for one.
TEST_F(Alarms, AVoidAlarmStillGetsItsVersion) {
  stage_.start(*ranks_[1], RebuildCall{"ocean", 4, Version(1)}, 5ms);
  ASSERT_TRUE(stage_.eventually([&] { return ranks_[0]->check(kFirst) == PSET_STATE_CHANGED; }));
  stage_.kill_daemon(stage_.coordinator());
  stage_.run_for(10ms);
  const Machine asker = ranks_[1]->program().machine();
  stage_.kill_daemon(asker);
  stage_.run_for(10ms);
  for (Daemon& daemon : stage_.cluster.daemons()) daemon.start();
  ASSERT_EQ(stage_.version("ocean"), 1);

  EXPECT_TRUE(stage_.eventually([&] { return stage_.version("ocean") == 2; }));
  stage_.settle();
  for (const Pending& met : {rebuild(0, 8), rebuild(1, 6), rebuild(2, 9)}) {
    EXPECT_EQ(stage_.finish(met).value, 6);
  }
}

TEST_F(Alarms, AMinorityThatWasToldRefusesWithinTwoSeconds) {
  kill_rank_2();
  stage_.population.excuse_all();
  stage_.cluster.isolate({ranks_[0]->program().machine()});
  const Pending latest = stage_.start(*ranks_[0], LatestCall{});
  const Pending lookup = stage_.start(*ranks_[0], LookupCall{{"ocean", Version(2)}});
  ASSERT_TRUE(stage_.eventually([&] { return latest->has_value() && lookup->has_value(); }, 2s));
  EXPECT_EQ(stage_.finish(latest).status, PSET_NO_QUORUM);
  EXPECT_EQ(stage_.finish(lookup).status, PSET_NO_QUORUM);
  EXPECT_EQ(stage_.call(*ranks_[0], LookupCall{kFirst}).status, PSET_OK);
}

TEST(LargeAlarms, WaitLongerForTheSlowestMember) {
  constexpr uint32_t kRanks = 1024;
  Stage stage({.nodes = 3}, ocean_of(kRanks));
  Program& crowd = stage.population.start_program(0);
  std::vector<Process*> ranks;
  for (uint32_t rank = 0; rank < kRanks; ++rank) {
    stage.start(*ranks.emplace_back(&crowd.open(rank)), JoinCall{});
  }
  ASSERT_TRUE(stage.eventually([&] { return ranks.back()->in(); }));
  Pending met;
  for (Process* rank : ranks) met = stage.start(*rank, RebuildCall{"ocean"});
  stage.finish(met);

  const Index before = stage.cluster.ledger().last();
  for (Process* rank : ranks) {
    if (rank == ranks.back()) stage.run_for(80ms);
    met = stage.start(*rank, RebuildCall{"ocean", 0, Version(1)});
  }
  EXPECT_EQ(stage.finish(met).set->id.version, Version(2));
  EXPECT_EQ(stage.cluster.ledger().last(), before.next());
}

TEST(ManyAlarms, StarveNoChange) {
  constexpr uint32_t kSets = 30;
  Layout layout;
  for (uint32_t set = 0; set < kSets; ++set) {
    layout.sets.push_back({fmt::format("pair{}", set), {{2 * set, 2, 1}}});
  }
  Stage stage({.nodes = 5, .latency = 3ms}, layout);
  const std::vector<Process*> ranks = stage.attach_ranks(3 * kSets);
  Process& onlooker = stage.observer(stage.coordinator());
  for (uint32_t rank = 0; rank < 2 * kSets; ++rank) {
    stage.start(*ranks[rank], RebuildCall{layout.sets[rank / 2].name});
  }
  stage.run_for(5s);

  Pending published;
  for (size_t set = 0; set < kSets; ++set) {
    ranks[2 * set]->program().kill();
    stage.run_for(70ms);
    if (set == 0) published = stage.start(onlooker, create("other"));
  }
  EXPECT_TRUE(published->has_value());
}

}  // namespace
}  // namespace pset::sim
