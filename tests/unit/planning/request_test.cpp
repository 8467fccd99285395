#include "directory/limits.hpp"
#include "job.hpp"

namespace pset::test {
namespace {

TEST(Request, IsAppliedOnceHoweverOftenItIsSent) {
  Job job(kCoupled, 6);
  const Request request = job.send(Attach{.spare = true});
  job.planner->submit(request);
  job.settle();
  job.planner->submit(request);
  job.settle();
  job.elect();
  job.planner->submit(request);
  job.settle();
  EXPECT_EQ(job.directory.spare_count(), 1);
}

TEST(Request, IsNotAppliedAgainOnceItHasBeenForgotten) {
  Job job(kCoupled, 6);
  const Request request = job.send(Hold{});
  for (int other = 0; other < 100'000; ++other) job.send(Hold{false});
  job.settle();
  job.planner->submit(request);
  job.settle();
  EXPECT_EQ(job.outcomes.size(), 100'001);
  EXPECT_FALSE(job.directory.held());
}

TEST(Request, ThatAnElectionLostIsTakenWithItsOldBase) {
  Job job(kCoupled, 6);
  const Request request = job.send(Hold{});
  job.elect();
  job.planner->submit(request);
  job.settle();
  EXPECT_TRUE(job.directory.held());
}

TEST(Request, FromTheDeadOrAfterTheEndIsRefused) {
  Job job(kCoupled, 7);
  job.kill({1});
  EXPECT_THAT(job.ask(End{}, 1), IsRefused(PSET_EVICTED, "process 1"));
  EXPECT_THAT(job.ask(End{3, "done"}, 2), IsOk());
  EXPECT_EQ(job.directory.ended().value_or(End()).status, 3);
  EXPECT_THAT(job.ask(Attach{}), IsRefused(PSET_ENDED, "ended"));
  job.kill({2});
  EXPECT_EQ(job.view().epoch(), Epoch(2));
}

TEST(Request, ThatAreRefusedOneAfterAnotherShareAChange) {
  Job job(kCoupled, 6);
  for (const char* name : {"a", "a", "a", "a", "b", "b"}) job.send(Publish{{create(name, {1})}});
  ASSERT_TRUE(job.step());
  std::vector<size_t> outcomes;
  for (const Change& change : job.batch(job.applied()).changes) {
    outcomes.push_back(change.outcomes.size());
  }
  EXPECT_THAT(outcomes, testing::ElementsAre(1, 3, 1, 1));
}

TEST(Request, OverALimitIsRefusedWithTheLimit) {
  Job job(kCoupled, 6);
  EXPECT_THAT(job.ask(Attach{.contact = std::string(65, 'x')}), IsRefused(PSET_BAD_ARGUMENT, "64"));
  EXPECT_THAT(job.ask(Attach{}, 0, kMaxNodes), IsRefused(PSET_BAD_ARGUMENT, "no node"));
  EXPECT_THAT(job.ask(End{0, std::string(kMaxReasonBytes + 1, 'x')}),
              IsRefused(PSET_BAD_ARGUMENT, "1024"));
  EXPECT_THAT(job.ask(Leave{}), IsRefused(PSET_BAD_ARGUMENT, "only a process"));
}

TEST(Request, WithAnUnknownRepairDoesNotDecode) {
  EXPECT_FALSE(decode<Edit>(encode(Edit{.repair = static_cast<pset_repair>(3)})).has_value());
}

TEST(Renew, MakesOneVersionHoweverManyAsk) {
  Job job(kCoupled, 6);
  for (uint32_t id = 1; id <= 6; ++id) {
    job.send(Renew{at("coupled", 1)}, id);
    if (id % 2 == 0) job.settle();
  }
  EXPECT_EQ(job.show("coupled"), "coupled@2: 1 2 3 4 5 6");
  EXPECT_EQ(job.show("ocean"), "ocean@1: 1 2 3 4");
  EXPECT_TRUE(job.outcomes.empty());
}

TEST(Renew, OfAParentRenewsItsUnion) {
  Job job(kCoupled, 6);
  job.ask(Renew{at("ice", 1)});
  EXPECT_EQ(job.show("coupled"), "coupled@2: 1 2 3 4 5 6");
}

TEST(Renew, AddsNothingToARepairInTheSameBatch) {
  Job job(kCoupled, 7);
  job.send(Renew{at("ocean", 1)});
  job.kill({1});
  EXPECT_EQ(job.show("ocean"), "ocean@2: 7 2 3 4");
}

}  // namespace
}  // namespace pset::test
