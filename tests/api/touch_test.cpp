// When pset_check says that a process is out of touch, and what a rebuild does after that.
#include <sched.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "job.hpp"

namespace api_test {
namespace {

class Touch : public Job {
 protected:
  // The hold keeps the node's processes in the job, however long it is away.
  void begin_loop(Timeouts timeouts) {
    cluster.init(kLayout, timeouts);
    cluster.hold(true);
    for (int rank = 0; rank < 4; ++rank) ranks.push_back(attach(rank));
    met = rebuild("coupled", 4);
  }

  // Ranks 0 and 3 both leave their steps, and the others have no reason to.
  void expect_one_new_version(const std::function<void()>& end_outage) {
    const uint64_t before = met[0].set.version();
    for (const size_t rank : {0, 3}) await_state(rank, PSET_STATE_OUT_OF_TOUCH);
    end_outage();
    std::vector<Request> requests;
    for (const size_t rank : {0, 3}) requests.push_back(ranks[rank].rebuild_start("coupled"));
    for (const size_t rank : {1, 2}) {
      await_state(rank, PSET_STATE_CHANGED);
      requests.push_back(ranks[rank].rebuild_start("coupled"));
    }
    met = finish(requests);
    EXPECT_EQ(met[0].set.version(), before + 1);
    EXPECT_EQ(rebuild("coupled", 4)[0].set.version(), before + 1);
  }

  void await_state(size_t rank, pset_state state) {
    eventually([&] { return ranks[rank].check(met[rank].set) == state; });
  }

  void expect_unchanged_for(std::chrono::milliseconds span) {
    const auto end = std::chrono::steady_clock::now() + span;
    while (std::chrono::steady_clock::now() < end) {
      ASSERT_EQ(ranks[0].check(met[0].set), PSET_STATE_UNCHANGED);
      std::this_thread::sleep_for(100us);
    }
  }

  std::vector<Result> met;
};

TEST_F(Touch, ARebuildAfterALongRestartBringsEveryoneToOneNewVersion) {
  begin_loop({.node = 1s});
  cluster.kill(0);
  expect_one_new_version([&] { cluster.start(0); });
}

TEST_F(Touch, ARebuildAfterALongStallBringsEveryoneToOneNewVersion) {
  begin_loop({.node = 1s});
  cluster.daemon(0).stop();
  expect_one_new_version([&] { cluster.daemon(0).signal(SIGCONT); });
}

TEST_F(Touch, AProgramThatSitsOutAnOutageCanMeetOnTheSameVersion) {
  begin_loop({.node = 1s});
  cluster.daemon(0).stop();
  await_state(0, PSET_STATE_OUT_OF_TOUCH);
  cluster.daemon(0).signal(SIGCONT);
  await_state(0, PSET_STATE_UNCHANGED);
  std::vector<Request> requests;
  for (size_t rank = 0; rank < 4; ++rank) requests.push_back(ranks[rank].meet_start(met[rank].set));
  EXPECT_EQ(finish(requests)[0].meeting, 2U);
  EXPECT_EQ(ranks[1].check(met[1].set), PSET_STATE_UNCHANGED);
  for (int again = 0; again < 2; ++again) EXPECT_EQ(rebuild("coupled", 4)[0].set.version(), 2U);
}

TEST_F(Touch, OutagesWithinTheRideThroughAreNotReported) {
  begin_loop({.node = 1min});
  cluster.daemon(0).stop();
  expect_unchanged_for(1700ms);
  cluster.kill(0);
  expect_unchanged_for(200ms);
  // The next daemon can't hear a majority at first.
  for (const size_t node : {1, 2}) cluster.daemon(node).stop();
  cluster.start(0);
  expect_unchanged_for(500ms);
  for (const size_t node : {1, 2}) cluster.daemon(node).signal(SIGCONT);
  expect_unchanged_for(500ms);
  touch(ranks[1], "ocean");
  await_state(0, PSET_STATE_CHANGED);
}

TEST_F(Touch, ASuspensionOfTheWholeJobIsNotReported) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "ThreadSanitizer lets no child of a threaded process start a thread";
#endif
  begin_loop({.node = 2s});
  Child program([&] {
    Process process = observe(0);
    const pset::Set ocean = latest(process).view.set("ocean");
    ::raise(SIGSTOP);
    ::_exit(process.check(ocean));
  });
  ASSERT_EQ(::waitpid(program.pid(), nullptr, WUNTRACED), program.pid());
  for (const size_t node : {0, 1, 2}) cluster.daemon(node).stop();
  await_state(0, PSET_STATE_OUT_OF_TOUCH);
  program.signal(SIGCONT);
  std::this_thread::sleep_for(200ms);
  for (const size_t node : {0, 1, 2}) cluster.daemon(node).signal(SIGCONT);
  EXPECT_EQ(program.join(), PSET_STATE_UNCHANGED);
}

TEST_F(Touch, SuspensionsDoNotUseUpTheTimeoutOfAManualHeartbeat) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "ThreadSanitizer lets no child of a threaded process start a thread";
#endif
  cluster.init(kLayout, {.process = 4s});
  Child program([&] {
    Process process = attach(3, PSET_ROLE_LAYOUT, true);
    for (int count = 0; count < 7; ++count) {
      ::raise(SIGSTOP);
      std::this_thread::sleep_for(30ms);
    }
    ::_exit(status_of([&] { process.rebuild("ice", PSET_NO_VALUE, 0, kLong); }));
  });
  for (int count = 0; count < 7; ++count) {
    ASSERT_EQ(::waitpid(program.pid(), nullptr, WUNTRACED), program.pid());
    std::this_thread::sleep_for(1s);
    program.signal(SIGCONT);
  }
  EXPECT_EQ(program.join(), PSET_OK);
}

TEST_F(Touch, AProcessInATimeNamespaceIsInTouch) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "ThreadSanitizer lets no child of a threaded process start a thread";
#endif
  constexpr int kRefused = 77;
  begin();
  Child parent([&] {
    if (::unshare(CLONE_NEWTIME) != 0 && ::unshare(CLONE_NEWUSER | CLONE_NEWTIME) != 0) {
      ::_exit(kRefused);
    }
    if (!(std::ofstream("/proc/self/timens_offsets") << "monotonic 1000 0" << std::endl)) {
      ::_exit(kRefused);
    }
    ::_exit(Child([&] {
              Process process = observe(0);
              const pset::Set ocean = latest(process).view.set("ocean");
              if (process.check(ocean) != PSET_STATE_UNCHANGED) ::_exit(2);
            }).join());
  });
  const int status = parent.join();
  if (status == kRefused) GTEST_SKIP() << "this system gives out no time namespace";
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace api_test
