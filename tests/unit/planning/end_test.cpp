// What becomes of a program's end with status 0 after a member was lost.
#include "job.hpp"

namespace pset::test {
namespace {

void meet(Job& job, const std::string& name) {
  job.arrive(job.current(name), job.view().meetings(name) + 1, ids_of(*job.view().find(name)));
  job.settle();
}

int32_t status_after_end(Job& job, Epoch seen, ProcessId caller = ProcessId(1)) {
  job.elect();
  job.planner->submit({.id = RequestId(1U << 30),
                       .base = job.applied(),
                       .author = caller,
                       .action = End{.by_program = true},
                       .seen = seen});
  job.settle();
  EXPECT_EQ(job.directory.ended().value_or(End{-1}).status, 0);
  return job.directory.concluded().value_or(End{-1}).status;
}

int32_t status_after_end(Job& job) { return status_after_end(job, job.view().epoch()); }

TEST(EndByExits, IsRefusedOnceASpareHasBeenGivenARank) {
  Job job(kCoupled, 7);
  const Epoch judged = job.view().epoch();
  job.kill({3});
  std::ignore = job.ask(End{.status = 1, .only_at = judged});
  EXPECT_FALSE(job.directory.ended());
  EXPECT_THAT(job.ask(End{.status = 1, .only_at = job.view().epoch()}), IsOk());
  EXPECT_TRUE(job.directory.ended());
}

TEST(EndAfterALoss, LacksResultsThoughASpareHasTheRank) {
  for (const uint32_t processes : {6U, 7U}) {
    for (const Cause cause : {Cause::kCrashed, Cause::kNodeSilent, Cause::kDrained}) {
      Job job(kCoupled, processes);
      meet(job, "coupled");
      job.kill({3}, cause);
      EXPECT_EQ(status_after_end(job), kResultsLost) << processes << to_string(cause);
    }
  }
}

TEST(EndAfterALoss, IsCleanOnceASetOfTheLostMemberHasMetAgain) {
  for (const char* again : {"ocean", "coupled"}) {
    Job job(kCoupled, 7);
    for (const char* name : {"coupled", "ocean", "ice"}) meet(job, name);
    job.kill({3});
    meet(job, again);
    EXPECT_EQ(status_after_end(job), 0) << again;
  }
}

TEST(EndAfterALoss, NeedsAMeetingOfEachSeparateComponentThatWasStruck) {
  Job job(R"(set = [{name = "a", ranks = "0-1"}, {name = "b", ranks = "2-3"}])", 6);
  for (const char* name : {"a", "b"}) meet(job, name);
  job.kill({2, 3});
  meet(job, "a");
  EXPECT_EQ(status_after_end(job), kResultsLost);
}

TEST(EndAfterALoss, IsCleanInASetThatShrankOnlyIfItsCallerHasSeenThat) {
  for (const bool seen : {false, true}) {
    Job job(R"(set = [{name = "pool", ranks = "0-2", on_failure = "shrink"}])", 3);
    meet(job, "pool");
    const Epoch before = job.view().epoch();
    job.kill({3});
    EXPECT_EQ(status_after_end(job, seen ? job.view().epoch() : before), seen ? 0 : kResultsLost);
  }
}

TEST(EndAfterALoss, IsCleanAfterAMeetingByOffersOnlyIfItsCallerHasSeenThat) {
  for (const bool seen : {false, true}) {
    for (const bool spare_offers : {false, true}) {
      Job job(R"(set = [{name = "all", ranks = "0-2"}])", 4);
      meet(job, "all");
      job.arrive(SetName{"all"}, 0, {1, 2, 3});
      if (spare_offers) job.arrive(SetName{"all"}, 0, {4});
      const Epoch before = job.view().epoch();
      job.kill({3});
      if (!spare_offers) job.arrive(job.current("all"), 1, {4});
      job.settle();
      ASSERT_EQ(job.view().meetings("all"), 1U);
      EXPECT_EQ(status_after_end(job, seen ? job.view().epoch() : before), seen ? 0 : kResultsLost);
    }
  }
}

TEST(EndAfterALoss, IsNotHiddenFromAnOutsiderByALateSparesOffer) {
  Job job(R"(set = [{name = "all", ranks = "0-2"}])", 4);
  meet(job, "all");
  job.arrive(SetName{"all"}, 0, {1, 2, 3});
  const Epoch before = job.view().epoch();
  job.kill({3});
  job.arrive(SetName{"all"}, 0, {4});
  job.settle();
  ASSERT_EQ(job.view().meetings("all"), 1U);
  EXPECT_EQ(status_after_end(job, before, ProcessId()), kResultsLost);
}

TEST(EndAfterALoss, IsNotHiddenByARenewalUnderOffers) {
  Job job(R"(set = [{name = "all", ranks = "0-2"}])", 4);
  meet(job, "all");
  job.arrive(SetName{"all"}, 0, {1, 2, 3, 4});
  const Epoch before = job.view().epoch();
  job.kill({3});
  job.planner->submit({.action = Renew{job.current("all")}});
  job.settle();
  EXPECT_EQ(status_after_end(job, before), kResultsLost);
}

TEST(EndAfterALoss, IsMendedByAnOverlappingSetsFirstMeeting) {
  for (const char* first : {"ice", "coupled", "later"}) {
    Job job(kCoupled, 7);
    meet(job, "ocean");
    job.kill({4});
    const Edit later{.kind = EditKind::kUnion,
                     .set = {"later"},
                     .parents = {job.current("ocean"), job.current("ice")}};
    EXPECT_THAT(job.ask(Publish{{later}}), IsOk());
    meet(job, first);
    EXPECT_EQ(status_after_end(job), 0) << first;
  }
}

TEST(EndAfterALoss, IsNotMendedByTheMeetingOfAnotherComponentOfTheSameRepair) {
  Job job(kCoupled, 7);
  for (const char* name : {"coupled", "ocean"}) meet(job, name);
  job.kill({2, 6});
  meet(job, "ocean");
  ASSERT_EQ(job.view().meetings("ocean"), 1U);
  EXPECT_EQ(status_after_end(job), kResultsLost);
}

TEST(EndAfterALoss, DoesNotTakeTheSecondOfTwoSparesForAShrink) {
  Job job(R"(set = [{name = "io", ranks = "0-2"}, {name = "model", ranks = "3-7"}])", 10);
  meet(job, "model");
  job.kill({3, 4});
  EXPECT_EQ(status_after_end(job), kResultsLost);
}

TEST(EndAfterALoss, BlamesNoSetThatAMemberLeftInTheSameEpoch) {
  Job job(R"(set = [{name = "io", ranks = "0-1"}, {name = "model", ranks = "2-3"}])", 4);
  meet(job, "model");
  job.planner->submit({.id = RequestId(1U << 29),
                       .base = job.applied(),
                       .author = ProcessId(4),
                       .action = Leave{}});
  job.kill({2});
  EXPECT_EQ(status_after_end(job), 0);
}

TEST(EndAfterARepair, WaitsForTheNewMembersSupervisor) {
  for (const bool crossed : {false, true}) {
    Job job(R"(set = [{name = "all", ranks = "0-2"}])", 4);
    uint64_t id = 1U << 29;
    const auto report = [&](Stake stake, Epoch seen) {
      job.planner->submit({.id = RequestId(++id),
                           .base = job.applied(),
                           .node = job.directory.process(ProcessId(4))->node,
                           .action = Supervision{stake},
                           .seen = seen});
      job.settle();
    };
    const Epoch before = job.view().epoch();
    report(Stake::kRanks, before);
    if (!crossed) report(Stake::kNone, before);
    job.kill({3});
    if (crossed) report(Stake::kNone, before);
    EXPECT_EQ(status_after_end(job), -1);
    report(Stake::kNone, job.view().epoch());
    EXPECT_TRUE(job.directory.concluded());
  }
}

TEST(EndAfterALoss, IsCleanIfItWasASpareOrLeftOrItsSetsNeverMeet) {
  Job job(kCoupled, 7);
  meet(job, "ocean");
  job.kill({7});
  EXPECT_THAT(job.ask(Leave{}, 2), IsOk());
  job.kill({6});
  EXPECT_EQ(status_after_end(job), 0);
}

}  // namespace
}  // namespace pset::test
