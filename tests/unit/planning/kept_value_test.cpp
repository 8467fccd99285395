#include "job.hpp"

namespace pset::test {
namespace {

class KeptValue : public testing::Test {
 protected:
  // What the set's next meeting gives if every member brings `value`.
  int64_t meet(const std::string& name, int64_t value = PSET_NO_VALUE) {
    job.met.clear();
    job.arrive(job.current(name), job.view().meetings(name) + 1, ids_of(*job.view().find(name)),
               value);
    job.settle();
    return job.met.at(0).value;
  }

  Job job{kCoupled, 12};
};

TEST_F(KeptValue, OutlivesEveryMemberAndTheCoordinator) {
  EXPECT_EQ(meet("ocean"), PSET_NO_VALUE);
  EXPECT_EQ(meet("ocean", 42), 42);
  job.kill({1, 2, 3, 4});
  job.elect();
  EXPECT_EQ(meet("ocean"), 42);
  EXPECT_EQ(meet("ice"), PSET_NO_VALUE);
}

TEST_F(KeptValue, GivesWayToTheMembersOwn) {
  EXPECT_THAT(job.ask(Keep{at("ocean", 1), 5}), IsOk());
  EXPECT_EQ(meet("ocean", 9), 9);
  EXPECT_EQ(meet("ocean"), 9);
  EXPECT_EQ(job.met.at(0).committed, 5);
}

TEST_F(KeptValue, CanBeSetOnlyForTheCurrentVersion) {
  EXPECT_THAT(job.ask(Keep{at("coupled", 1), 100}), IsOk());
  job.kill({1});
  EXPECT_THAT(job.ask(Keep{at("coupled", 1), 200}), IsRefused(PSET_SUPERSEDED, "coupled@1"));
  EXPECT_THAT(job.ask(Keep{at("coupled", 3), 200}), IsRefused(PSET_NOT_FOUND, "coupled@3"));
  EXPECT_THAT(job.ask(Keep{at("coupled", 2), 200}, 1), IsRefused(PSET_EVICTED, "process 1"));
  EXPECT_THAT(job.ask(Keep{at("coupled", 2)}), IsRefused(PSET_BAD_ARGUMENT, "no value"));
  job.elect();
  EXPECT_EQ(meet("coupled"), 100);
}

TEST_F(KeptValue, NeverGoesDownWithinAVersion) {
  EXPECT_THAT(job.ask(Keep{at("ocean", 1), 6}), IsOk());
  job.elect();
  EXPECT_THAT(job.ask(Keep{at("ocean", 1), 5}), IsRefused(PSET_CONFLICT, "already committed 6"));
  EXPECT_THAT(job.ask(Keep{at("ocean", 1), 6}), IsOk());
  job.kill({1});
  EXPECT_THAT(job.ask(Keep{at("ocean", 2), 4}), IsOk());
  EXPECT_EQ(meet("ocean"), 4);
}

TEST_F(KeptValue, StaysWithTheNameWhenItsSetIsDeleted) {
  ASSERT_THAT(job.publish({create("task", {1})}), IsOk());
  ASSERT_THAT(job.ask(Keep{at("task", 1), 2}), IsOk());
  EXPECT_EQ(meet("task", 3), 3);
  ASSERT_THAT(job.publish({edit(EditKind::kDelete, at("task", 1))}), IsOk());
  job.elect();
  ASSERT_THAT(job.publish({create("task", {2})}), IsOk());
  EXPECT_EQ(meet("task"), 3);
  EXPECT_EQ(job.met.at(0).committed, 2);
  EXPECT_THAT(job.ask(Keep{at("task", 2), 1}), IsOk());
}

// Its snapshots lack the value, and a daemon that replays the log must agree with them.
TEST_F(KeptValue, GoesWithASetThatAnEarlierReleaseDeleted) {
  ASSERT_THAT(job.publish({create("task", {1})}), IsOk());
  ASSERT_THAT(job.ask(Keep{at("task", 1), 2}), IsOk());
  const Change deletion{.sets = {{.set = at("task", 1), .deleted = true}}};
  ASSERT_TRUE(job.directory.apply(job.applied().next(), job.wall_time(), deletion));
  EXPECT_EQ(job.directory.kept_value("task"), PSET_NO_VALUE);
}

}  // namespace
}  // namespace pset::test
