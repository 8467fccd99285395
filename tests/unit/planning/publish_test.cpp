#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "directory/limits.hpp"
#include "job.hpp"

namespace pset::test {
namespace {

using enum EditKind;

TEST(Publish, KeepsTheOrderGivenThroughARepairAndARestart) {
  Job job(kCoupled, 7);
  EXPECT_THAT(job.publish({create("reversed", {6, 5, 4, 3})}), IsOk());
  job.elect();
  job.kill({5});
  EXPECT_EQ(job.show("reversed"), "reversed@2: 6 7 4 3");
}

TEST(Publish, GoesOnCountingAfterADeleteAndARestart) {
  Job job(kCoupled, 6);
  EXPECT_THAT(job.publish({create("x", {1})}), IsOk());
  EXPECT_THAT(job.publish({edit(kDelete, at("x", 1))}), IsOk());
  EXPECT_EQ(job.show("x"), "none");
  EXPECT_THAT(job.publish({edit(kDelete, at("x", 1))}), IsRefused(PSET_CONFLICT, "deleted"));
  job.elect();
  EXPECT_THAT(job.publish({create("x", {2})}), IsOk());
  EXPECT_THAT(job.publish({edit(kDelete, at("x", 2)), create("x", {3})}), IsOk());
  EXPECT_EQ(job.show("x"), "x@3: 3");
}

TEST(Publish, MakesOneVersionOfEachSetInOneEpoch) {
  Job job(kCoupled, 8);
  EXPECT_THAT(
      job.publish({edit(kReplace, at("ocean", 1), {2}, 0), edit(kReplace, at("ocean", 1), {1}, 1),
                   edit(kRemove, at("ocean", 1), {4}), edit(kAdd, at("ocean", 1), {PSET_ANY_SPARE}),
                   edit(kAdd, at("ice", 1), {7})}),
      IsOk());
  EXPECT_EQ(job.view().epoch(), Epoch(2));
  EXPECT_EQ(job.show("coupled"), "coupled@2: 2 1 3 8 4 5 6 7");
  EXPECT_EQ(job.directory.spare_count(), 0);
}

TEST(Publish, LetsOnlyTheFirstOfTwoRivalsInABatchWin) {
  Job job(kCoupled, 6);
  job.send(Publish{{edit(kRemove, at("ocean", 1), {1})}});
  EXPECT_THAT(job.publish({edit(kRemove, at("ocean", 1), {2})}),
              IsRefused(PSET_CONFLICT, "ocean is at version 2, not 1"));
}

TEST(Publish, TakesSparesOfTheSetsOwnLaunchIfItMust) {
  Job job(kCoupled, 6);
  for (const uint32_t launch : {1, 0, 1}) job.attach({.label = {launch, 50}}, 0);
  EXPECT_THAT(
      job.publish({create("x", {PSET_ANY_SPARE, PSET_ANY_SPARE}, PSET_REPAIR_REPLACE_LAUNCH)}),
      IsOk());
  EXPECT_EQ(job.show("x"), "x@1: 7 9");
}

TEST(Publish, FillsAVacancyThatAnIntersectionInherited) {
  Job job(kCoupled, 6);
  job.kill({4});
  EXPECT_THAT(job.publish({combine(kIntersection, "coast", {at("ocean", 2), at("ice", 2)})}),
              IsOk());
  job.attach_rank(6);
  EXPECT_EQ(job.show("coast"), "coast@2: 7");
}

TEST(Publish, ChangesNothingAndNamesTheCauseWhenOneEditIsWrong) {
  Job job(kCoupled, 8);
  job.kill({8});
  Edit unknown_repair = create("x", {1});
  unknown_repair.repair = static_cast<pset_repair>(3);
  Edit enormous = create("x", {});
  enormous.members = {{PSET_ANY_SPARE, kMaxProcesses, 0}, {1, 1, 1}};
  const std::tuple<Edit, pset_status, const char*> cases[] = {
      {create("", {1}), PSET_BAD_ARGUMENT, "empty"},
      {create("a b", {1}), PSET_BAD_ARGUMENT, "letters, digits"},
      {create(std::string(42, 'x'), {1}), PSET_BAD_ARGUMENT, "longer than 41"},
      {create("ice", {1}), PSET_CONFLICT, "exists already"},
      {create("x", {1, 2, 1}), PSET_BAD_ARGUMENT, "process 1 is listed twice"},
      {create("x", {0}), PSET_BAD_ARGUMENT, "count from 1"},
      {create("x", {99}), PSET_NOT_FOUND, "no process 99"},
      {create("x", {8}), PSET_CONFLICT, "no longer in the job"},
      {create("x", {PSET_ANY_SPARE}), PSET_CONFLICT, "too few spares"},
      {unknown_repair, PSET_BAD_ARGUMENT, "not a way to repair"},
      {enormous, PSET_BAD_ARGUMENT, "members at most"},
      {edit(kCreate, at("x", 1)), PSET_BAD_ARGUMENT, "takes no version"},
      {edit(kAdd, at("land", 1), {1}), PSET_NOT_FOUND, "no set named land"},
      {edit(kAdd, at("ice", 0), {1}), PSET_BAD_ARGUMENT, "versions count from 1"},
      {edit(kAdd, at("ice", 1), {5}), PSET_BAD_ARGUMENT, "in ice twice"},
      {edit(kAdd, at("coupled", 1), {1}), PSET_BAD_ARGUMENT, "is a union"},
      {edit(kRemove, at("ice", 1), {1}), PSET_CONFLICT, "not in ice"},
      {edit(kReplace, at("ice", 1), {1}, 3), PSET_BAD_ARGUMENT, "no rank 3"},
      {edit(kReplace, at("ice", 1), {}, 0), PSET_BAD_ARGUMENT, "one process"},
      {edit(kDelete, at("ice", 1)), PSET_CONFLICT, "the union coupled follows it"},
      {edit(static_cast<EditKind>(8), at("ice", 1)), PSET_BAD_ARGUMENT, "unknown kind"},
      {combine(kUnion, "x", {}), PSET_BAD_ARGUMENT, "not 0"},
      {combine(kUnion, "x", {at("x", 0)}), PSET_NOT_FOUND, "no set named x"},
      {combine(kUnion, "x", {at("ice", 1), at("ice", 1)}), PSET_BAD_ARGUMENT, "listed twice"},
      {combine(kDifference, "x", {at("ice", 2)}), PSET_CONFLICT, "at version 1"}};
  for (const auto& [wrong, status, words] : cases) {
    EXPECT_THAT(job.publish({create("fine", {7}), wrong}), IsRefused(status, words));
  }
  EXPECT_EQ(job.view().epoch(), Epoch(1));
  EXPECT_EQ(job.directory.spare_count(), 1);
}

// Publishes `count` edits named after their numbers, in as few changes as the limit allows.
template <class Make>
Outcome publish_many(Job& job, size_t count, Make make) {
  Outcome last;
  for (size_t number = 0; number < count && last.status == PSET_OK;) {
    std::vector<Edit> edits;
    while (number < count && edits.size() < kMaxEdits)
      edits.push_back(make(std::to_string(number++)));
    last = job.publish(std::move(edits));
  }
  return last;
}

TEST(Publish, StopsAtTheLimits) {
  Job job(R"(set = [{name = "all", ranks = "0-9999"}])", 10000);
  const auto copy = [](EditKind kind) {
    return [=](std::string name) { return combine(kind, std::move(name), {at("all", 1)}); };
  };
  const auto empty = [](std::string name) { return create(std::move(name), {}); };
  EXPECT_THAT(job.publish({}), IsRefused(PSET_BAD_ARGUMENT, "1 to 4096 edits"));
  EXPECT_THAT(publish_many(job, 900, copy(kDifference)),
              IsRefused(PSET_BAD_ARGUMENT, "ranks at most"));
  EXPECT_THAT(publish_many(job, 4000, copy(kDifference)), IsRefused(PSET_BAD_ARGUMENT, "split it"));
  EXPECT_THAT(publish_many(job, 1025, copy(kUnion)), IsRefused(PSET_BAD_ARGUMENT, "1024 unions"));
  EXPECT_THAT(publish_many(job, kMaxSets, empty), IsRefused(PSET_BAD_ARGUMENT, "16384 sets"));
}

RC_GTEST_PROP(Publish, CombinesSetsAsPlainLoopsDo, ()) {
  Job job(R"(set = [{name = "all", ranks = "0-199"}])", 200);
  const auto list =
      rc::gen::scale(0.3, rc::gen::unique<Ids>(rc::gen::resize(100, rc::gen::inRange(1U, 70U))));
  const std::vector<Ids> lists{*list, *list, *list};
  const std::vector<SetName> parents{at("a", 1), at("b", 1), at("c", 1)};
  job.publish({create("a", lists[0]), create("b", lists[1]), create("c", lists[2]),
               combine(kUnion, "any", parents), combine(kIntersection, "every", parents),
               combine(kDifference, "only", parents)});
  Ids any;
  Ids every;
  Ids only;
  for (const Ids& ids : lists) {
    for (const uint32_t id : ids) {
      if (std::ranges::count(any, id) == 0) any.push_back(id);
    }
  }
  for (const uint32_t id : lists[0]) {
    const auto others = std::ranges::count(lists[1], id) + std::ranges::count(lists[2], id);
    if (others == 2) every.push_back(id);
    if (others == 0) only.push_back(id);
  }
  RC_ASSERT(ids_of(*job.view().find("any")) == any);
  RC_ASSERT(ids_of(*job.view().find("every")) == every);
  RC_ASSERT(ids_of(*job.view().find("only")) == only);
}

}  // namespace
}  // namespace pset::test
