// Requests that attach several processes of a node.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "directory/family.hpp"
#include "job.hpp"

namespace pset::test {
namespace {

constexpr std::string_view kLayout = R"(
  spares = "6-8"
  set = [{name = "ocean", ranks = "0-5,9-11"}])";

Request attaches(const Job& job, uint32_t first, uint32_t count) {
  return {.id = RequestId(1020 + first),
          .base = job.applied(),
          .action = Attach{.label = {0, first}, .followers = count - 1}};
}

TEST(Followers, AttachOnceHoweverARepeatGroupsThem) {
  Job job(kLayout);
  const Request all = attaches(job, 0, 12);
  job.planner->submit(part_of(all, 2, 3));
  job.settle();
  job.planner->submit(part_of(all, 7, 1));
  job.planner->submit(all);
  job.planner->submit(part_of(all, 4, 6));
  job.settle();
  EXPECT_EQ(job.directory.live_count(), 12);
  EXPECT_EQ(job.show("ocean"), "ocean@1: 1 2 3 4 5 6 10 11 12");
}

TEST(Followers, AttachOnceAcrossAChangeOfCoordinator) {
  Job job(kLayout);
  const Request all = attaches(job, 0, 12);
  job.planner->submit(part_of(all, 3, 9));
  job.settle();
  job.elect();
  job.planner->submit(all);
  job.planner->submit(attaches(job, 0, 3));
  job.settle();
  EXPECT_EQ(job.directory.live_count(), 12);
}

TEST(Followers, CanBeSentAgainAfterTheirNodeWasGivenUp) {
  Job job(kLayout, 1);
  job.planner->submit(attaches(job, 1, 5));
  job.planner->evict_node(NodeId(0), Cause::kNodeSilent);
  job.settle();
  ASSERT_EQ(job.directory.live_count(), 0);
  job.planner->submit(attaches(job, 1, 5));
  job.settle();
  EXPECT_EQ(job.directory.live_count(), 5);
}

TEST(Followers, AreUrgentOnceTheyAreAllThatTheJobLacks) {
  Job job(R"(set = [{name = "ocean", ranks = "0-7"}])");
  job.step();
  job.planner->submit(attaches(job, 0, 4));
  EXPECT_FALSE(job.step(0));
  job.planner->submit(attaches(job, 4, 4));
  EXPECT_TRUE(job.step(0));
}

TEST(Followers, OfALaunchersBlockAreSparesOnlyIfNoSetNamesThem) {
  for (const uint32_t first : {0U, 2U}) {
    Job job(R"(set = [{name = "ocean", ranks = "0-1,3-4"}])");
    ASSERT_THAT(job.ask(Reserve{{0, 5}}), IsOk());
    job.planner->submit(attaches(job, first, 5 - first));
    job.planner->submit(attaches(job, 0, 2));
    job.settle();
    EXPECT_THAT(job.directory.processes().spares(), testing::ElementsAre(ProcessId(3)));
    EXPECT_EQ(job.show("ocean"), "ocean@1: 1 2 4 5");
  }
}

RC_GTEST_PROP(Followers, LogWhatSingleAttachesWould, ()) {
  Job grouped(kLayout);
  Job single(kLayout);
  const auto below = [](uint32_t end) { return *rc::gen::resize(100, rc::gen::inRange(0U, end)); };
  for (uint64_t turn = 1; turn <= 6; ++turn) {
    const uint32_t node = below(2);
    const std::vector<Job::Action> others{Drain{.node = NodeId(node), .forced = true},
                                          Reserve{{below(12), 3, 1}}, End{}};
    if (const uint32_t other = below(12); other < others.size()) {
      for (Job* job : {&grouped, &single}) job->ask(others[other], 0, node);
    }
    Attach attach{.label = {below(5) / 4, below(14)},
                  .spare = below(5) == 0,
                  .previous = ProcessId(below(5) / 4),
                  .boot = BootId(below(2)),
                  .family = below(2) == 0 ? Family() : family_named(kLaunchersFamily)};
    std::optional<Request> all;
    for (uint64_t id = 100 * turn, last = id + below(20); id <= last; ++id, ++attach.label.rank) {
      attach.contact.assign(below(60) == 0 ? PSET_MAX_CONTACT + 1 : below(3) * (turn % 2), 'c');
      const Request one{RequestId(id), single.applied(), NodeId(node), {}, attach};
      single.planner->submit(one);
      if (all) {
        RC_ASSERT(add_follower(*all, one));
      } else {
        all = one;
      }
      attach.previous = {};
    }
    grouped.planner->submit(decode<Request>(encode(*all)).value());
    grouped.settle();
    single.settle();
  }
  RC_ASSERT(grouped.log == single.log);
}

TEST(Followers, MakeAStartUpsLogAndRoundsFollowItsNodes) {
  constexpr uint32_t kNodes = 2000;
  const auto log_of = [](uint32_t each) {
    Job job(fmt::format(R"(set = [{{name = "all", ranks = "0-{}"}}])", kNodes * each - 1));
    for (uint32_t turn = 0; turn < kNodes; ++turn) {
      const uint32_t node = turn * 7 % kNodes;
      Request request = attaches(job, node * each, each);
      request.id.value += uint64_t{node} << 40;
      request.node = NodeId(node);
      job.planner->submit(request);
    }
    job.settle();
    EXPECT_EQ(job.directory.live_count(), kNodes * each);
    return job.log;
  };
  const auto narrow = log_of(12);
  const auto wide = log_of(128);
  EXPECT_EQ(wide.size(), narrow.size());
  EXPECT_LT(wide.back().size(), 32 * kNodes);
}

}  // namespace
}  // namespace pset::test
