#include <csignal>

#include "job.hpp"

namespace api_test {
namespace {

namespace fs = std::filesystem;

class Daemons : public Job {
 protected:
  // Node 0 comes back alone, on a disk that lacks the ocean@3 which rank 0 holds.
  void expect_no_step_back(const std::function<void(const fs::path& log)>& roll_back) {
    touch(ranks[0], "ocean");
    const pset::Set held = touch(ranks[0], "ocean").view.set("ocean");
    settle();
    cluster.kill(0);
    cluster.daemon(1).stop();
    cluster.daemon(2).stop();
    roll_back(cluster.directory(0) / "log");
    cluster.start(0);

    EXPECT_REFUSAL(ranks[0].latest(), PSET_UNREACHABLE, "daemon");
    EXPECT_REFUSAL(ranks[0].lookup("ocean", 1), PSET_SUPERSEDED, "ocean@3");
    EXPECT_EQ(ranks[0].lookup("ocean", 3).set.members(), held.members());
    eventually([&] { return ranks[0].check(held) == PSET_STATE_OUT_OF_TOUCH; });
    EXPECT_STREQ(ranks[0].describe(3).contact, "rank 2");

    cluster.daemon(1).signal(SIGCONT);
    cluster.daemon(2).signal(SIGCONT);
    EXPECT_EQ(latest(ranks[0]).view.version("ocean"), 3U);
    std::vector<Request> requests;
    for (size_t rank = 0; rank < 3; ++rank) requests.push_back(ranks[rank].meet_start(held));
    EXPECT_EQ(finish(requests)[0].set.version(), 3U);
  }

  // Outages are soon reported, and evict nobody.
  void begin_held() {
    cluster.init(kLayout, {.node = 1s});
    cluster.hold(true);
    for (int rank = 0; rank < 4; ++rank) ranks.push_back(attach(rank));
    settle();
  }
};

TEST_F(Daemons, AnEmptiedDiskTakesNoProcessBack) {
  begin_held();
  expect_no_step_back([](const fs::path& log) { fs::remove(log); });
}

TEST_F(Daemons, AnOldDiskTakesNoProcessBack) {
  begin_held();
  const fs::path copy = cluster.directory(0) / "old";
  fs::copy(cluster.directory(0) / "log", copy);
  expect_no_step_back([&](const fs::path& log) { fs::rename(copy, log); });
}

TEST_F(Daemons, CallsUnderWayOutliveARestart) {
  begin();
  std::vector<Request> requests;
  requests.push_back(ranks[1].rebuild_start("ocean", 1));
  cluster.kill(1);
  touch(ranks[0], "ice");
  cluster.start(1);
  requests.push_back(ranks[0].rebuild_start("ocean", 2));
  requests.push_back(ranks[2].rebuild_start("ocean", 3));
  const Result met = std::move(finish(requests)[0]);
  EXPECT_EQ(met.value, 1);
  EXPECT_EQ(met.set.version(), 1U);
  EXPECT_EQ(met.view.version("ice"), 2U);
}

TEST_F(Daemons, AMeetingOutlivesItsCoordinator) {
  begin();
  const size_t coordinator = cluster.coordinator();
  std::vector<Request> requests;
  for (size_t rank = 0; rank < 3; ++rank) requests.push_back(ranks[rank].rebuild_start("coupled"));
  cluster.kill(coordinator);
  cluster.start(coordinator);
  requests.push_back(ranks[3].rebuild_start("coupled"));
  for (const Result& result : finish(requests)) EXPECT_EQ(result.set.version(), 1U);
}

TEST_F(Daemons, AMinorityRefusesChangesAndLatestButAnswersVersions) {
  begin_held();
  const pset::Set ocean = touch(ranks[0], "ocean").view.set("ocean");
  cluster.daemon(1).stop();
  cluster.daemon(2).stop();
  EXPECT_REFUSAL(ranks[0].latest(), PSET_NO_QUORUM, "majority");
  cluster.await_lost_touch(0);
  Change change;
  change.create("io", {1});
  EXPECT_REFUSAL(ranks[0].publish(change), PSET_NO_QUORUM, "nothing was sent");
  EXPECT_EQ(ranks[0].check(ocean), PSET_STATE_OUT_OF_TOUCH);
  EXPECT_EQ(observe(0).history("ocean", 1, kLong).set.size(), 3U);

  cluster.daemon(1).signal(SIGCONT);
  cluster.daemon(2).signal(SIGCONT);
  EXPECT_EQ(latest(ranks[0]).view.version("io"), 0U);
  EXPECT_EQ(publish(ranks[0], change).view.version("io"), 1U);
}

TEST_F(Daemons, AChangeInDoubtStaysSoUntilARetryResolvesIt) {
  begin();
  Change change;
  change.create("io", {1});
  cluster.daemon(0).stop();
  EXPECT_REFUSAL(ranks[0].publish(change), PSET_UNKNOWN, "does not answer");
  EXPECT_REFUSAL(ranks[0].latest(), PSET_UNREACHABLE, "does not answer");
  cluster.daemon(1).stop();
  cluster.daemon(2).stop();
  cluster.daemon(0).signal(SIGCONT);
  EXPECT_REFUSAL(ranks[0].publish(change), PSET_UNKNOWN, "repeat it");
  cluster.daemon(1).signal(SIGCONT);
  cluster.daemon(2).signal(SIGCONT);
  EXPECT_EQ(publish(ranks[0], change).view.version("io"), 1U);
}

TEST_F(Daemons, AProcessLearnsOfItsEvictionWhenItsNodeComesBack) {
  begin(4, {.process = 2s, .node = 2s});  // a frozen daemon has as long as a frozen process
  Request waiting = ranks[1].rebuild_start("ocean");
  cluster.daemon(1).stop();
  wait_for(ranks[0], "ocean", 2);
  cluster.daemon(1).signal(SIGCONT);
  EXPECT_REFUSAL(waiting.finish(), PSET_EVICTED, "node went silent");
  ranks[1].rejoin(kLong);
  EXPECT_EQ(rebuild("ocean", 3)[0].set.member(1), ranks[1].id());
}

TEST_F(Daemons, TomorrowsJobIsNotMistakenForTodays) {
  begin();
  const pset::Set old = ranks[0].lookup("ocean", 1).set;
  for (size_t node = 0; node < kNodes; ++node) cluster.kill(node);
  for (size_t node = 0; node < kNodes; ++node) {
    fs::remove(cluster.directory(node) / "log");
    cluster.start(node);
  }
  cluster.init(kLayout);
  EXPECT_REFUSAL(ranks[0].rebuild("ocean", 0, 0, kLong), PSET_UNREACHABLE, "another job");
  Process fresh = attach(0);
  EXPECT_NE(fresh.job(), ranks[0].job());
  EXPECT_REFUSAL(fresh.meet(old), PSET_BAD_ARGUMENT, "another job");
}

TEST_F(Daemons, AProcessThatHasSeenLostCommitsIsToldSo) {
  begin();
  for (size_t node = 0; node < kNodes; ++node) {
    fs::copy(cluster.directory(node) / "log", cluster.directory(node) / "old");
  }
  for (int count = 0; count < 20; ++count) touch(ranks[0], "ocean");
  for (size_t node = 0; node < kNodes; ++node) cluster.kill(node);
  for (size_t node = 0; node < kNodes; ++node) {
    fs::rename(cluster.directory(node) / "old", cluster.directory(node) / "log");
    cluster.start(node);
  }
  EXPECT_REFUSAL(ranks[0].rebuild("ocean", 0, 0, kLong), PSET_SYSTEM_ERROR, "lost commits");
}

}  // namespace
}  // namespace api_test
