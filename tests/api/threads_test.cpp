#include <pthread.h>
#include <sched.h>
#include <unistd.h>

#include <atomic>
#include <filesystem>
#include <thread>

#include "job.hpp"

namespace api_test {
namespace {

using Threads = Job;

TEST_F(Threads, EachAttachmentRebuildsInItsOwnThread) {
  begin();
  constexpr int kRounds = 100;
  std::vector<std::vector<uint64_t>> stamps(ranks.size());
  {
    std::vector<std::jthread> threads;
    threads.reserve(ranks.size());
    for (size_t rank = 0; rank < ranks.size(); ++rank) {
      threads.emplace_back([&, rank] {
        for (int round = 0; round < kRounds; ++round) {
          const uint64_t newer_than = round / 2;
          stamps[rank].push_back(ranks[rank].rebuild("coupled", 0, newer_than, kLong).set.stamp());
        }
      });
    }
  }
  for (const std::vector<uint64_t>& seen : stamps) EXPECT_EQ(seen, stamps[0]);
  EXPECT_EQ(latest(ranks[0]).view.version("coupled"), kRounds / 2U);
}

TEST_F(Threads, ARealTimeProgramDoesNotKeepTheLibrarysThreadFromItsCore) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "ThreadSanitizer lets no child of a threaded process start a thread";
#endif
  constexpr int kRefused = 77;
  begin();
  const int status =
      Child([&] {
        const sched_param own{.sched_priority = 1};
        if (::sched_setscheduler(0, SCHED_FIFO, &own) != 0) ::_exit(kRefused);
        const Process process = observe(0);
        for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
          const pid_t thread = std::stoi(task.path().filename());
          sched_param its{};
          ::sched_getparam(thread, &its);
          if (thread != ::getpid() && its.sched_priority == own.sched_priority) ::_exit(2);
        }
        ::_exit(0);
      }).join();
  if (status == kRefused) GTEST_SKIP() << "this user may not run in real time";
  EXPECT_EQ(status, 0);
}

TEST_F(Threads, ACancellationWaitsForTheCallToReturn) {
  begin();
  struct Waiter {
    Request request;
    uint64_t version = 0;
  } waiter{ranks[3].rebuild_start("ice", PSET_NO_VALUE, 2, kLong)};
  const auto wait = [](void* argument) -> void* {
    auto& own = *static_cast<Waiter*>(argument);
    ::pthread_cancel(::pthread_self());
    pset_result met;
    if (pset_finish(own.request.release(), &met) == PSET_OK)
      own.version = pset_set_version(met.set);
    ::pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, nullptr);
    pset_result_clear(&met);
    return nullptr;
  };
  pthread_t thread{};
  ASSERT_EQ(::pthread_create(&thread, nullptr, wait, &waiter), 0);
  touch(ranks[1], "ice");
  ::pthread_join(thread, nullptr);
  EXPECT_EQ(waiter.version, 3U);
}

TEST_F(Threads, NoThreadIsGivenLessThanAnotherHasBeen) {
  begin();
  Process& shared = ranks[1];
  std::atomic<uint64_t> newest = 1;
  std::atomic<bool> done = false;
  // `read` returns a version of ocean, or 0 for none.
  const auto reader = [&](auto read) {
    return std::jthread([&, read] {
      while (!done) {
        uint64_t before = newest;
        uint64_t version = 0;
        status_of([&] { version = read(before); });
        if (version == 0) continue;
        EXPECT_GE(version, before);
        while (before < version && !newest.compare_exchange_weak(before, version)) continue;
      }
    });
  };
  const std::array readers{
      reader([&](uint64_t) { return shared.latest(kLong).view.version("ocean"); }),
      reader([&](uint64_t) { return shared.wait(10ms).view.version("ocean"); }),
      reader([&](uint64_t known) { return shared.lookup("ocean", known - 1).set.version(); }),
      reader([&](uint64_t known) {
        const pset::Set set = shared.lookup("ocean", known + 1).set;
        shared.check(set);
        return set.version();
      })};
  for (int count = 0; count < 100; ++count) {
    touch(ranks[0], "ocean");
    if (count == 50) {
      cluster.kill(1);
      cluster.start(1);
      cluster.await_standing(1);
    }
  }
  eventually([&] { return newest == 101; });
  done = true;
}

TEST_F(Threads, AttachmentsComeAndGoAtOnce) {
  begin(0);
  std::vector<std::jthread> threads;
  threads.reserve(6);
  for (int thread = 0; thread < 6; ++thread) {
    threads.emplace_back([&, thread] {
      uint32_t last = 0;
      for (int count = 0; count < 20; ++count) {
        Process process = attach(thread, PSET_ROLE_SPARE);
        EXPECT_NE(process.id(), last);
        last = process.id();
        process.latest_start();
        if (count % 2 == 0) process.leave(kLong);
      }
    });
  }
}

TEST_F(Threads, DetachingEndsARequestThatAnotherThreadAwaits) {
  begin();
  Request request = ranks[0].rebuild_start("ocean");
  const std::jthread waiter(
      [&] { EXPECT_REFUSAL(request.finish(), PSET_BAD_ARGUMENT, "detached"); });
  ranks[0] = Process();
}

}  // namespace
}  // namespace api_test
