#include <poll.h>

#include "job.hpp"

namespace api_test {
namespace {

using Reads = Job;

bool becomes_readable(int descriptor, pset::Timeout timeout = kLong) {
  pollfd watched{descriptor, POLLIN};
  return ::poll(&watched, 1, static_cast<int>(timeout.count())) == 1;
}

// Tests the request only when the descriptor says so.
Result await_by_descriptor(Process& process, Request request) {
  while (becomes_readable(process.descriptor())) {
    process.acknowledge();
    if (std::optional<Result> result = request.test()) return std::move(*result);
  }
  throw std::runtime_error("the descriptor never became readable");
}

TEST_F(Reads, AViewShowsTheLayout) {
  begin();
  const pset::View view = latest(ranks[1]).view;
  EXPECT_THAT(view.names(), ElementsAre("coupled", "ice", "ocean"));
  EXPECT_THAT(view.sets_of(4), ElementsAre("coupled", "ice"));
  EXPECT_THAT(view.set("coupled").members(), ElementsAre(1, 2, 3, 4));
  EXPECT_EQ(view.set("ice").translate(0, view.set("coupled")), 3U);
  EXPECT_EQ(view.set("ocean").rank(4), std::nullopt);
  EXPECT_REFUSAL(view.set("land"), PSET_NOT_FOUND, "land");
  EXPECT_STREQ(ranks[1].describe(3).contact, "rank 2");
  EXPECT_REFUSAL(ranks[1].describe(99), PSET_NOT_FOUND, "99");
  ranks.clear();
  EXPECT_EQ(view.set("ocean").size(), 3U);
}

TEST_F(Reads, AFollowerSleepsThroughOtherSetsAndStillSeesThem) {
  begin();
  Process& follower = ranks[1];
  EXPECT_REFUSAL(follower.follow("no name"), PSET_BAD_ARGUMENT, "name");
  follower.follow("ocean");
  const int descriptor = follower.descriptor();
  // The first tries may be woken by what came before them.
  uint64_t version = 1;
  eventually([&] {
    follower.acknowledge();
    const pset::View view = touch(ranks[0], "ice").view;
    version = view.version("ice");
    cluster.await_epoch(1, view.epoch());
    return !becomes_readable(descriptor, 20ms);
  });
  EXPECT_EQ(follower.lookup("ice", version, 0ms).set.version(), version);

  const pset::Set ocean = follower.lookup("ocean", 1).set;
  touch(ranks[0], "ocean");
  ASSERT_TRUE(becomes_readable(descriptor));
  eventually([&] { return follower.check(ocean) == PSET_STATE_CHANGED; });
}

TEST_F(Reads, AFollowerIsWokenForTheSetsThatItsCallsName) {
  begin();
  ranks[1].follow("ocean");
  EXPECT_REFUSAL(ranks[1].lookup("ice", 2), PSET_NOT_YET, "ice@1");
  latest(ranks[1]);
  Request next = ranks[1].wait_start();
  touch(ranks[0], "ice");
  EXPECT_EQ(await_by_descriptor(ranks[1], std::move(next)).view.version("ice"), 2U);
}

TEST_F(Reads, LookupTellsTheFutureFromTheUnknown) {
  begin();
  EXPECT_EQ(ranks[0].lookup("ocean", 1, 0ms).set.size(), 3U);
  EXPECT_REFUSAL(ranks[0].lookup("ocean", 2), PSET_NOT_YET, "ocean@1");
  EXPECT_REFUSAL(ranks[0].history("ocean", 2), PSET_NOT_YET, "ocean@1");
  EXPECT_REFUSAL(ranks[0].lookup("land", 1), PSET_NOT_FOUND, "land");
}

TEST_F(Reads, OnlyHistoryGoesBackAndMarksArePerAttachment) {
  begin();
  const uint64_t stamp = ranks[0].lookup("ocean", 1).set.stamp();
  touch(ranks[0], "ocean");
  EXPECT_REFUSAL(ranks[0].lookup("ocean", 1), PSET_SUPERSEDED, "given ocean@2");
  const pset::Set old = ranks[0].history("ocean", 1).set;
  EXPECT_TRUE(old.is_history());
  EXPECT_EQ(old.stamp(), stamp);
  // Rank 3 shares rank 0's connection, and has been given nothing.
  EXPECT_FALSE(ranks[3].lookup("ocean", 1).set.is_history());
}

TEST_F(Reads, AMarkIsCheckedWhenTheResultIsHandedOver) {
  begin();
  Request request = ranks[0].lookup_start("ocean", 1);
  touch(ranks[0], "ocean");
  EXPECT_REFUSAL(request.finish(), PSET_SUPERSEDED, "ocean@2");
}

TEST_F(Reads, WaitGivesEachViewInOrderAndSkipsWhatALookupOutran) {
  begin();
  Process watcher = observe(1);
  const uint64_t first = watcher.wait(kLong).view.epoch();
  EXPECT_REFUSAL(watcher.wait(0ms), PSET_TIMED_OUT, "no new view");
  for (int count = 0; count < 4; ++count) touch(ranks[0], "ocean");
  settle();
  const Result next = watcher.wait(kLong);
  EXPECT_EQ(next.view.epoch(), first + 1);
  EXPECT_EQ(next.skipped, 0U);
  watcher.lookup("ocean", 4);
  const Result later = watcher.wait(kLong);
  EXPECT_EQ(later.view.version("ocean"), 4U);
  EXPECT_EQ(later.skipped, 1U);
}

TEST_F(Reads, AGapInALongRunOfViewsIsExplicit) {
  begin();
  Process watcher = observe(0);
  const uint64_t first = watcher.wait(kLong).view.epoch();
  for (int count = 0; count < 200; ++count) touch(ranks[0], "ice");
  const Result next = watcher.wait(kLong);
  EXPECT_EQ(next.skipped, 200U - 128);
  EXPECT_EQ(next.view.epoch(), first + next.skipped + 1);
}

TEST_F(Reads, CheckNoticesOnlyItsOwnSet) {
  begin();
  const pset::View view = latest(ranks[0]).view;
  const pset::Set ocean = view.set("ocean");
  const pset::Set ice = view.set("ice");
  eventually([&] { return ranks[0].check(ice) == PSET_STATE_UNCHANGED; });
  touch(ranks[3], "ice");
  EXPECT_EQ(ranks[0].check(ice), PSET_STATE_CHANGED);
  eventually([&] { return ranks[0].check(ocean) == PSET_STATE_UNCHANGED; });
}

TEST_F(Reads, TheDescriptorAnnouncesViewsReadyAnswersAndTimeouts) {
  begin();
  Process& process = ranks[1];
  const uint64_t epoch = await_by_descriptor(process, process.latest_start()).view.epoch();
  EXPECT_EQ(await_by_descriptor(process, process.lookup_start("ice", 1)).set.size(), 1U);
  EXPECT_REFUSAL(await_by_descriptor(process, process.wait_start(20ms)), PSET_TIMED_OUT, "view");

  Request request = process.wait_start();
  process.acknowledge();
  touch(ranks[0], "ice");
  // A blocking call must not use up the program's wake-up.
  Process neighbour = observe(1);
  wait_for(neighbour, "ice", 2);
  EXPECT_EQ(await_by_descriptor(process, std::move(request)).view.epoch(), epoch + 1);
}

}  // namespace
}  // namespace api_test
