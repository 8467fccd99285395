// Each promise, broken in a history that is otherwise right; and near misses that are no violation.
#include <gmock/gmock.h>

#include "sample_history.hpp"

namespace pset::drill {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using Checker = SampleHistory;
using Kind = ProposedEdit::Kind;

TEST_F(Checker, AcceptsARightHistory) {
  EXPECT_THAT(broken(), IsEmpty());
  EXPECT_EQ(report().exit_code, 0);
}

TEST_F(Checker, RejectsTwoListsForOneVersion) {
  version(kOcean, 2, 2, {2, 5});
  EXPECT_THAT(broken(), ElementsAre("one_list"));
  EXPECT_EQ(report().exit_code, 1);
}

TEST_F(Checker, RejectsARepeatedMember) {
  rewrite(kIo, 2, {3, 3});
  EXPECT_THAT(broken(), ElementsAre("one_list"));
}

TEST_F(Checker, RejectsTwoViewsOfOneEpoch) {
  view(2, {2, 1, 1, 2, 0});
  EXPECT_THAT(broken(), ElementsAre("one_view"));
}

TEST_F(Checker, RejectsAUnionThatLagsItsParent) {
  rewrite(kCoupled, 2, {2, 5, 3, 4});
  EXPECT_THAT(broken(), ElementsAre("whole_repair"));
}

TEST_F(Checker, RejectsARepairThatLeavesTheDeadInAnotherSet) {
  rewrite(kIo, 2, {1, 3});
  EXPECT_THAT(broken(), Contains("whole_repair"));
}

TEST_F(Checker, RejectsAVersionNumberUsedAgainAfterADelete) {
  publish({Kind::kCreate, kScratch, 0, 0, 0, {2}}, PSET_UNKNOWN, 0, 4);
  publish({Kind::kCreate, kScratch, 0, 0, 0, {2}}, PSET_UNKNOWN, 0, 4.1);
  spread(3, {2, 1, 2, 2, 1}, 5);
  spread(4, {2, 1, 2, 2, 0}, 6);
  spread(5, {2, 1, 2, 2, 2}, 7);
  EXPECT_THAT(broken(), IsEmpty());
  history.views.back().versions.back() = 1;
  EXPECT_THAT(broken(), ElementsAre("no_reuse"));
}

TEST_F(Checker, RejectsASkipUnlessDaemonsRestartedWithoutAMajority) {
  version(kScratch, 5'000'001, 3, {2});
  EXPECT_THAT(broken(), Contains("no_loss"));
  fault(FaultKind::kDaemonDead, {0, 1, 2}, 3, 4);
  EXPECT_THAT(broken(), testing::Not(Contains("no_loss")));
}

TEST_F(Checker, RejectsASkipThatWasSeenBeforeTheRestart) {
  version(kScratch, 5'000'001, 3, {2});
  spread(3, {2, 1, 2, 2, 5'000'001}, 5);
  fault(FaultKind::kDaemonDead, {0, 1, 2}, 6, 7);
  EXPECT_THAT(broken(), Contains("no_loss"));
  fault(FaultKind::kDaemonDead, {0, 1, 2}, 3, 4);
  EXPECT_THAT(broken(), testing::Not(Contains("no_loss")));
}

TEST_F(Checker, RejectsASkipAfterKillsOfUnderHalfOfTheDaemons) {
  version(kScratch, 5'000'001, 3, {2});
  fault(FaultKind::kDaemonFrozen, {2}, 3, 4);
  fault(FaultKind::kDaemonDead, {0, 1}, 3, 4);
  EXPECT_THAT(broken(), Contains("no_loss"));
  fault(FaultKind::kDaemonDead, {3}, 3.5, 3.6);
  EXPECT_THAT(broken(), testing::Not(Contains("no_loss")));
}

TEST_F(Checker, RejectsAnIdUsedAgain) {
  call(Op::kAttach, 0, 20).value = 3;
  EXPECT_THAT(broken(), ElementsAre("no_reuse"));
}

TEST_F(Checker, RejectsALostVersion) {
  fetch(Op::kHistory, 1, kOcean, 1, 9).status = PSET_NOT_FOUND;
  EXPECT_THAT(broken(), ElementsAre("no_loss"));
}

TEST_F(Checker, LetsARestartedDaemonLagButNotAfterALatest) {
  fault(FaultKind::kDaemonDead, {1}, 8, 8.2);
  fetch(Op::kHistory, 1, kOcean, 2, 8.3).status = PSET_NOT_YET;
  EXPECT_THAT(broken(), IsEmpty());
  last(Op::kHistory, 1).op = Op::kAudit;
  EXPECT_THAT(broken(), ElementsAre("no_loss"));
}

TEST_F(Checker, RejectsAnOlderViewAfterANewer) {
  call(Op::kWait, 2, 5).epoch = 1;
  EXPECT_THAT(broken(), ElementsAre("monotonic"));
}

TEST_F(Checker, OnlyHistoryMayGiveASupersededVersion) {
  fetch(Op::kHistory, 2, kOcean, 1, 5);
  fetch(Op::kLookup, 2, kOcean, 1, 1);
  EXPECT_THAT(broken(), IsEmpty());
  fetch(Op::kLookup, 2, kOcean, 1, 5);
  EXPECT_THAT(broken(), ElementsAre("monotonic"));
}

TEST_F(Checker, RejectsALatestOlderThanWhatAnotherProcessHad) {
  // Slot 1 has had epoch 2 since 2.007 s.
  latest(4, 1, 2.009, 0.001);
  EXPECT_THAT(broken(), ElementsAre("linearizable"));
  history.job.skew = std::chrono::milliseconds(2);
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Checker, AcceptsAnOldLatestThatBeganEarlyEnough) {
  latest(4, 1, 2.009, 0.003);
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Checker, RejectsALatestAnsweredInAMinority) {
  fault(FaultKind::kCut, {1, 2}, 10, 15);
  latest(3, 2, 12);
  latest(1, 2, 15.1, 0.5);
  latest(1, 0, 13, 1.9).status = PSET_NO_QUORUM;
  EXPECT_THAT(broken(), IsEmpty());
  latest(1, 2, 12);
  EXPECT_THAT(broken(), ElementsAre("minority_refuses"));
}

TEST_F(Checker, RejectsALateRefusal) {
  fault(FaultKind::kCut, {1, 2}, 10, 15);
  latest(1, 0, 13, 2.1).status = PSET_NO_QUORUM;
  EXPECT_THAT(broken(), ElementsAre("minority_refuses"));
}

TEST_F(Checker, ExcusesALateRefusalOnlyByTheTimeThatItsCallerHadNoCore) {
  fault(FaultKind::kCut, {1, 2}, 10, 18);
  Call& call = latest(1, 0, 13, 2.8);
  call.status = PSET_NO_QUORUM;
  call.starved = std::chrono::milliseconds(1310);
  EXPECT_THAT(broken(), IsEmpty());
  last(Op::kLatest, 1).starved = std::chrono::milliseconds(1290);
  EXPECT_THAT(broken(), ElementsAre("minority_refuses"));
}

TEST_F(Checker, RejectsAProcessThatStaysBehindAfterAHeal) {
  fault(FaultKind::kCut, {4}, 4, 15);
  publish({Kind::kCreate, kScratch, 0, 0, 0, {2}}, PSET_UNKNOWN, 0, 4);
  spread(3, {2, 1, 2, 2, 1}, 5);
  last(Op::kWait, 4).end = at(24.9);
  EXPECT_THAT(broken(), IsEmpty());
  last(Op::kWait, 4).end = at(25.1);
  EXPECT_THAT(broken(), ElementsAre("catch_up"));
}

TEST_F(Checker, RejectsAMeetingWithTwoStamps) {
  ++last(Op::kRebuild, 3).stamp;
  EXPECT_THAT(broken(), ElementsAre("meeting_agrees"));
}

TEST_F(Checker, RejectsAMeetingWithTwoValues) {
  ++last(Op::kRebuild, 3).value;
  EXPECT_THAT(broken(), ElementsAre("meeting_agrees"));
}

TEST_F(Checker, RejectsAMeetingThatHeldForSomeAndWasSupersededForAnother) {
  Call& outcome = last(Op::kRebuild, 3);
  outcome = {Op::kMeet, PSET_SUPERSEDED, 1, 3, outcome.begin, outcome.end, 0, 0, kCoupled, 0, 2};
  EXPECT_THAT(broken(), Contains("meeting_agrees"));
}

TEST_F(Checker, RejectsAWrongMinimum) {
  last(Op::kArrive, 3).given = 1;
  EXPECT_THAT(broken(), ElementsAre("meeting_minimum"));
}

TEST_F(Checker, RejectsAMeetingThatHeldBeforeAllHadArrived) {
  last(Op::kArrive, 3).begin = last(Op::kArrive, 3).end = last(Op::kRebuild, 3).begin = at(2.04);
  last(Op::kRebuild, 3).end = at(2.05);
  EXPECT_THAT(broken(), ElementsAre("meeting_complete"));
}

TEST_F(Checker, DoesNotTakeAnUnfinishedArrivalWithinTheSkewForTheOneBefore) {
  history.job.skew = std::chrono::milliseconds(2);
  call(Op::kArrive, 3, 2.031).set = kCoupled;
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Checker, RejectsAMeetingThatSucceededForOneWhoIsNoMember) {
  meet(2, 2, {0}, 1.9, 2.03);
  EXPECT_THAT(broken(), Contains("meeting_complete"));
  history.job.skew = std::chrono::milliseconds(2);
  call(Op::kArrive, 3, 2.031).set = kCoupled;
  EXPECT_THAT(broken(), Contains("meeting_complete"));
}

TEST_F(Checker, RejectsAMeetingThatOneProcessCollectedTwiceWithinTheSkew) {
  history.job.skew = std::chrono::milliseconds(2);
  meet(2, 2, {1}, 2.0305, 2.031);
  EXPECT_THAT(broken(), ElementsAre("meeting_complete"));
  call(Op::kArrive, 1, 2.0315).set = kCoupled;
  EXPECT_THAT(broken(), ElementsAre("meeting_complete"));
}

TEST_F(Checker, RejectsAMinimumThatOnlyALaterArrivalGave) {
  history.job.skew = std::chrono::milliseconds(2);
  last(Op::kArrive, 1).given = 20;
  Call& later = call(Op::kArrive, 1, 2.031);
  later.set = kCoupled;
  later.given = 11;
  EXPECT_THAT(broken(), ElementsAre("meeting_minimum"));
}

TEST_F(Checker, CountsAnArrivalWhoseProcessDiedBeforeTheOutcome) {
  last(Op::kRebuild, 0).op = Op::kWait;
  last(Op::kWait, 0).epoch = 0;
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Checker, RejectsAnEndWithoutARebuild) {
  std::erase_if(history.calls,
                [](const Call& one) { return one.is_meeting() && one.version == 2; });
  EXPECT_THAT(broken(), ElementsAre("rebuilt"));
  rewrite(kOcean, 2, {0, 2});
  rewrite(kCoupled, 2, {0, 2, 3, 4});
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Checker, RejectsTwoWinnersOfOneCondition) {
  version(kIo, 3, 3, {5, 4});
  spread(3, {2, 1, 3, 2, 0}, 5);
  publish({Kind::kSwap, kIo, 2, 1, 3, {4}}, PSET_OK, 3, 5.001);
  EXPECT_THAT(broken(), IsEmpty());
  publish({Kind::kSwap, kIo, 2, 1, 3, {4}}, PSET_OK, 3, 6);
  EXPECT_THAT(broken(), ElementsAre("publish_once"));
}

TEST_F(Checker, RejectsASuccessThatDoesNotShow) {
  publish({Kind::kSwap, kIo, 2, 1, 3, {4}}, PSET_OK, 2, 5);
  EXPECT_THAT(broken(), ElementsAre("publish_once"));
}

TEST_F(Checker, RejectsACreateThatWasAppliedTwice) {
  publish({Kind::kCreate, kScratch, 0, 0, 0, {2}}, PSET_UNKNOWN, 0, 4);
  spread(3, {2, 1, 2, 2, 1}, 5);
  spread(4, {2, 1, 2, 2, 0}, 6);
  spread(5, {2, 1, 2, 2, 2}, 7);
  EXPECT_THAT(broken(), ElementsAre("publish_once"));
}

TEST_F(Checker, RejectsAConflictWhoseConditionHeld) {
  latest(2, 2, 9);
  publish({Kind::kSwap, kIo, 1, 1, 3, {4}}, PSET_CONFLICT, 0, 5);
  publish({Kind::kSwap, kIo, 2, 1, 3, {1}}, PSET_CONFLICT, 0, 5);
  EXPECT_THAT(broken(), IsEmpty());
  publish({Kind::kSwap, kIo, 2, 1, 3, {4}}, PSET_CONFLICT, 0, 6);
  EXPECT_THAT(broken(), ElementsAre("real_conflict"));
}

TEST_F(Checker, RejectsACrash) {
  history.crashes.push_back({2, at(3), "the daemon of node 2 died of Aborted"});
  EXPECT_THAT(broken(), ElementsAre("no_crash"));
}

TEST_F(Checker, CountsAnEvictionThatOnlyItsVictimSaw) {
  call(Op::kWait, 4, 1).status = PSET_EVICTED;
  EXPECT_EQ(report().json["false_evictions"], 1);
}

struct Excuse {
  FaultKind kind;
  double lasts_s;
  int64_t amount;
  bool holds;
};

class Eviction : public SampleHistory, public testing::WithParamInterface<Excuse> {};

TEST_P(Eviction, IsFalseWithoutAnExcuse) {
  const Excuse& excuse = GetParam();
  history.faults.clear();
  last(Op::kAttach, 0).begin = at(-5);
  fault(excuse.kind, {0}, 2 - excuse.lasts_s, 2).amount = excuse.amount;
  EXPECT_EQ(report().json["false_evictions"], excuse.holds ? 0 : 1);
}

INSTANTIATE_TEST_SUITE_P(, Eviction,
                         testing::Values(Excuse{FaultKind::kDaemonDead, 0.6, 0, true},
                                         Excuse{FaultKind::kDaemonDead, 0.4, 0, false},
                                         Excuse{FaultKind::kFullDisk, 2, 1, false},
                                         Excuse{FaultKind::kProcessFrozen, 2.6, 0, true},
                                         Excuse{FaultKind::kProcessFrozen, 2.4, 0, false},
                                         Excuse{FaultKind::kDaemonFrozen, 2.6, 0, true},
                                         Excuse{FaultKind::kDaemonFrozen, 2.4, 0, false},
                                         Excuse{FaultKind::kCut, 0.6, 0, true},
                                         Excuse{FaultKind::kCut, 0.4, 0, false},
                                         Excuse{FaultKind::kLoss, 2, 210000, true},
                                         Excuse{FaultKind::kLoss, 2, 200000, false},
                                         Excuse{FaultKind::kSlowDisk, 2, 600000000, false},
                                         Excuse{FaultKind::kSlowDisk, 2, 50000000, false},
                                         Excuse{FaultKind::kBusyCores, 2, 1, false}));

// Nodes 0 and 1 restart, and nodes 2 and 3 die before that is a second old. Slot 4 is untouched.
class AfterQuickDeaths : public SampleHistory {
 protected:
  AfterQuickDeaths() {
    fault(FaultKind::kDaemonDead, {0, 1}, 3, 4);
    fault(FaultKind::kDaemonDead, {2, 3}, 4.5);
  }
};

TEST_F(AfterQuickDeaths, AServedJobMustEvictNobodyFalsely) {
  call(Op::kWait, 4, 25).status = PSET_EVICTED;
  EXPECT_THAT(broken(), IsEmpty());
  latest(1, 2, 6);
  EXPECT_THAT(broken(), ElementsAre("false_eviction"));
}

TEST_F(AfterQuickDeaths, AServedJobMustCatchUp) {
  view(3, {2, 1, 2, 2, 0});
  call(Op::kWait, 1, 5).epoch = 3;
  EXPECT_THAT(broken(), IsEmpty());
  latest(1, 3, 6);
  EXPECT_THAT(broken(), ElementsAre("catch_up"));
}

TEST_F(Checker, AScenarioSaysWhoMayBeEvictedWhateverTheTimeouts) {
  history.job.expect.evict_only_killed = true;
  EXPECT_THAT(broken(), IsEmpty());
  history.faults.clear();
  fault(FaultKind::kCut, {0}, 0.5);
  EXPECT_THAT(broken(), ElementsAre("false_eviction"));
  history.job.expect.may_evict_nodes = {0};
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Checker, ADeathIsTimedFromItselfThoughOtherStrikesFollow) {
  strike(1, Action::kPauseNode, 2.005).victims = {};
  history.job.expect.agreed_within = std::chrono::milliseconds(28);
  const Json event = report().json["events"][0];
  EXPECT_EQ(event["rebuilt_ms"], 25);
  EXPECT_EQ(event["repaired_ms"], 30);
  EXPECT_THAT(broken(), ElementsAre("agreed_within_s"));
}

TEST_F(Checker, ARepairLastsUntilAStalledMemberHasItsOutcome) {
  fault(FaultKind::kDaemonFrozen, {3}, 2.025, 2.225);
  last(Op::kRebuild, 3).end = at(2.23);
  EXPECT_EQ(report().json["events"][0]["repaired_ms"], 230);
}

TEST_F(Checker, CountsElectionsAndRefusalsOnTheMajoritysSide) {
  history.job.expect.max_elections = history.job.expect.max_refusals = 0;
  EXPECT_THAT(broken(), IsEmpty());
  history.samples.push_back({at(10), 9, 2});
  latest(1, 0, 12).status = PSET_NO_QUORUM;
  EXPECT_THAT(broken(), ElementsAre("max_elections", "max_refusals"));
}

TEST_F(Checker, ASurvivorKeepsItsRank) {
  rewrite(kIo, 2, {3, 5});
  EXPECT_THAT(broken(), testing::Contains("ranks_kept"));
}

TEST_F(Checker, NoRankStaysVacantBesideASpare) {
  rewrite(kOcean, 2, {PSET_VACANT, 2});
  rewrite(kIo, 2, {PSET_VACANT, 3});
  rewrite(kCoupled, 2, {PSET_VACANT, 2, 3, 4});
  EXPECT_THAT(broken(), testing::Contains("spares_used"));
}

TEST_F(Checker, AMeetingToWhichNobodyBringsAValueGivesTheLastAgreedOne) {
  for (Call& one : history.calls) {
    if (one.op == Op::kArrive && one.end > at(2)) one.given = PSET_NO_VALUE;
  }
  EXPECT_THAT(broken(), ElementsAre("meeting_minimum"));
  for (Call& one : history.calls) {
    if (one.op == Op::kRebuild) one.value = 10;
  }
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Checker, ACutFromAFewExcusesNoEviction) {
  history.faults.clear();
  fault(FaultKind::kCut, {0}, 0.5).others = {1, 2};
  EXPECT_EQ(report().json["false_evictions"], 1);
  history.faults.back().others = {1, 2, 3};
  EXPECT_EQ(report().json["false_evictions"], 0);
}

}  // namespace
}  // namespace pset::drill
