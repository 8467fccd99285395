#include <algorithm>
#include <random>

#include "job.hpp"

namespace api_test {
namespace {

using Changes = Job;

TEST_F(Changes, AllEditsTakeEffectInOneEpoch) {
  begin();
  Process spare = attach(9);
  const uint64_t epoch = latest(ranks[0]).view.epoch();
  Change change;
  change.create("io", {4, 2, PSET_ANY_SPARE})
      .combine("shared", PSET_INTERSECTION, {{"coupled", 1}, {"ice", 1}})
      .combine("rest", PSET_DIFFERENCE, {{"coupled", 1}, {"ice", 1}});
  const pset::View view = publish(ranks[0], change).view;
  EXPECT_EQ(view.epoch(), epoch + 1);
  EXPECT_THAT(view.set("io").members(), ElementsAre(4, 2, spare.id()));
  EXPECT_THAT(view.set("shared").members(), ElementsAre(4));
  EXPECT_THAT(view.set("rest").members(), ElementsAre(1, 2, 3));
}

TEST_F(Changes, OneChangeIsAppliedOnceHoweverOftenItIsPublished) {
  begin();
  Change change;
  change.create("io", {1});
  ranks[0].publish_start(change);
  publish(ranks[0], change);
  publish(ranks[1], Change().erase("io", 1));
  publish(ranks[0], change);
  EXPECT_EQ(latest(ranks[0]).view.version("io"), 0U);
  EXPECT_REFUSAL(change.create("more", {1}), PSET_BAD_ARGUMENT, "published");
}

TEST_F(Changes, AFailedChangeCanBeTriedAgain) {
  begin();
  Change change;
  change.add("ice", 1, {PSET_ANY_SPARE});
  EXPECT_REFUSAL(publish(ranks[0], change), PSET_CONFLICT, "spares");
  Process spare = attach(9);
  EXPECT_THAT(publish(ranks[0], change).view.set("ice").members(), ElementsAre(4, spare.id()));
  EXPECT_REFUSAL(publish(ranks[1], Change().remove("ice", 1, {4})), PSET_CONFLICT, "version 2");
}

TEST_F(Changes, LeavingUsesNoSpareAndRejoiningGivesANewId) {
  begin();
  Process spare = attach(9);
  const pset::Set ice = ranks[3].lookup("ice", 1).set;
  ranks[3].leave(kLong);
  EXPECT_EQ(ranks[3].check(ice), PSET_STATE_EVICTED);
  EXPECT_REFUSAL(ranks[3].wait(), PSET_EVICTED, "has left");
  EXPECT_EQ(latest(ranks[3]).view.set("ice").rank(spare.id()), std::nullopt);
  ranks[3].rejoin(kLong);
  EXPECT_GT(ranks[3].id(), spare.id());

  ranks[0].rejoin(kLong);
  EXPECT_EQ(latest(ranks[0]).view.set("ocean").rank(1), std::nullopt);
}

// Both the change and its entry are larger than the rings in shared memory.
TEST_F(Changes, AVeryLargeChangeReachesEveryProcess) {
  begin();
  std::vector<uint32_t> ids;
  for (int rank = 10; rank < 310; ++rank) ids.push_back(ranks.emplace_back(attach(rank)).id());
  Process watcher = observe(2);
  watcher.wait(kLong);
  Change change;
  std::mt19937 random(1);
  for (int count = 0; count < 400; ++count) {
    std::shuffle(ids.begin(), ids.end(), random);
    change.create("set" + std::to_string(count), ids);
  }
  publish(ranks[1], change);
  EXPECT_EQ(watcher.wait(kLong).view.set("set399").members(), ids);
}

TEST_F(Changes, ASpareTakesOnlyAPlaceOfItsOwnFamily) {
  begin();
  pset::use_family("another mpirun");
  const Process stranger = attach(4, PSET_ROLE_SPARE);
  pset::use_family("");
  ranks[3] = Process();
  EXPECT_EQ(wait_for(ranks[0], "ice", 2).view.set("ice").vacancies(), 1U);
  const Process kin = attach(5, PSET_ROLE_SPARE);
  EXPECT_EQ(wait_for(ranks[0], "ice", 3).view.set("ice").member(0), kin.id());
}

}  // namespace
}  // namespace api_test
