// Repeated ends, and the signs that an allocation is ending.
#include <csignal>

#include "ensemble.hpp"

namespace pset::test {
namespace {

using Kind = EndSign::Kind;

constexpr std::string_view kTwo =
    R"(world = [{name = "a", ranks = "0"}, {name = "b", ranks = "1"}])";
constexpr std::string_view kOne = R"(set = [{name = "a", ranks = "0-1"}])";

void tell(Ensemble& job, EndSign sign, const SetName& attempt = at("a", 1)) {
  EXPECT_THAT(job.ask(WorldNote{attempt, sign}), IsOk());
}

const EndSigns& signs(const Ensemble& job) { return job.record("a").state.signs; }

void commit(Ensemble& job, int64_t number) {
  job.pass(1s);
  EXPECT_THAT(job.seal("a", number), IsOk());
}

void restart(Ensemble& job, uint32_t victim) {
  job.kill({victim});
  job.meet("a");
}

Ensemble flushing_job() {
  Ensemble job(kTwo, 2, 1);
  EXPECT_THAT(job.ask(FlushNote{.what = ResumeChosen{.world = Version(1), .run = 1}, .world = "a"}),
              IsOk());
  job.ask(Supervision{.stake = Stake::kRanks});
  return job;
}

TEST(RepeatedEnd, DoesNotCutTheLastFlushShortUnlessAnOperatorSaysSo) {
  Ensemble job = flushing_job();
  EXPECT_THAT(job.ask(End{75}), IsOk());
  EXPECT_THAT(job.ask(End{75}), IsRefused(PSET_ENDED, "ended"));
  EXPECT_EQ(job.status(), -1);
  EXPECT_THAT(job.ask(End{.status = 1, .cuts_short = true}), IsOk());
  EXPECT_EQ(job.status(), 75);
}

TEST(RepeatedEnd, FailsAJobThatWritesItsResultsButStillWaitsForTheFlush) {
  Ensemble job = flushing_job();
  EXPECT_THAT(job.ask(End{}), IsOk());
  EXPECT_THAT(job.ask(End{143}), IsOk());
  EXPECT_EQ(job.status(), -1);
  job.ask(Supervision{});
  EXPECT_EQ(job.status(), 143);
}

TEST(RepeatedEnd, LeavesAFinishedJobIts0) {
  Ensemble job = flushing_job();
  EXPECT_THAT(job.ask(End{}), IsOk());
  job.ask(Supervision{.stake = Stake::kRanks, .only_flushes = true});
  EXPECT_THAT(job.ask(End{143}), IsRefused(PSET_ENDED, "ended"));
  job.ask(Supervision{});
  EXPECT_EQ(job.status(), 0);
}

TEST(Requeue, ComesWithTheLastDepartureAndOutlastsAnElection) {
  Ensemble job(kTwo, 2, 1);
  tell(job, {Kind::kRequeueAsked});
  job.kill({1});
  job.elect();
  EXPECT_EQ(job.status(), -1);
  job.kill({2});
  EXPECT_EQ(job.status(), 75);
}

TEST(Requeue, IsForgottenOnceTheWorldHasStartedAgain) {
  Ensemble job(kTwo, 3, 1);
  tell(job, {Kind::kRequeueAsked});
  restart(job, 1);
  job.kill({2, 3});
  EXPECT_EQ(job.status(), -1);
}

TEST(Requeue, DoesNotWaitForASpareThatCannotServeTheOnlyWorld) {
  Ensemble job(kOne, 3, 1);
  job.meet("a");
  job.ask(Drain{.node = NodeId(2)});
  tell(job, {Kind::kRequeueAsked});
  job.kill({1, 2});
  EXPECT_EQ(job.status(), 75);
}

TEST(Requeue, OutranksAFailureByExitsButNoOtherEnd) {
  for (const bool by_exits : {false, true}) {
    Ensemble job(kTwo, 2, 1);
    tell(job, {Kind::kRequeueAsked});
    End end{1};
    if (by_exits) end.only_at = job.view().epoch();
    EXPECT_THAT(job.ask(end), IsOk());
    EXPECT_EQ(job.status(), by_exits ? 75 : 1);
  }
}

TEST(Warning, IsInheritedUntilTheSecondCommitAfterIt) {
  Ensemble job(kTwo, 4, 1);
  tell(job, {Kind::kWarned, SIGUSR1});
  commit(job, 1);
  restart(job, 1);
  EXPECT_THAT(signs(job).inherited.signals, testing::ElementsAre(SIGUSR1));
  commit(job, 2);
  restart(job, 3);
  EXPECT_TRUE(signs(job).inherited.empty());
  EXPECT_FALSE(signs(job).was_warned);
}

TEST(Warning, IsInheritedOnlyOnceUnlessMembersAreLost) {
  Ensemble job(kTwo, 4, 1);
  tell(job, {Kind::kWarned, SIGUSR1});
  restart(job, 1);
  restart(job, 3);
  EXPECT_FALSE(signs(job).inherited.empty());
  job.send(Renew{job.current("a")});
  job.settle();
  job.meet("a");
  EXPECT_EQ(job.record("a").state.restarts, 3U);
  EXPECT_TRUE(signs(job).inherited.empty());
}

TEST(Warning, IsInheritedEvenIfItIsToldLateButNotForEver) {
  Ensemble job(kTwo, 4, 1);
  restart(job, 1);
  tell(job, {Kind::kWarned, SIGUSR2});
  EXPECT_THAT(signs(job).inherited.signals, testing::ElementsAre(SIGUSR2));
  job.pass(EndSigns::kLifeOfAWarning);
  restart(job, 3);
  EXPECT_TRUE(signs(job).inherited.empty());
}

}  // namespace
}  // namespace pset::test
