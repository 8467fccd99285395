// Rank 3 is in an OS process of its own.
#include <fcntl.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <random>

#include "job.hpp"

namespace api_test {
namespace {

namespace fs = std::filesystem;

constexpr Timeouts kQuick{.process = 2s};
constexpr Timeouts kEndless{.process = 1h};

class Deaths : public Job {
 protected:
  void SetUp() override {
#ifdef __SANITIZE_THREAD__
    GTEST_SKIP() << "ThreadSanitizer lets no child of a threaded process start a thread";
#endif
  }

  // The body runs once ice@1 is given. The child fails if it ends with another status.
  Child& start_rank_3(pset_status expected, const std::function<void(Process&)>& body) {
    child_ = std::make_unique<Child>([&] {
      Process process = attach(3);
      const pset_status status = status_of([&] {
        wait_for(process, "ice", 1);
        body(process);
      });
      if (status != expected) throw pset::Error(status, 0);
    });
    wait_for(ranks[0], "ice", 1);
    return *child_;
  }
  Child& start_idle_rank_3() {
    return start_rank_3(PSET_EVICTED, [](Process& process) {
      for (;;) process.wait(kLong);
    });
  }

  // Returns once a process on rank 3's node, whose silence begins now, has been evicted for it.
  void outlast_a_timeout() {
    Process canary = attach(6, PSET_ROLE_SPARE, true);
    const pset::Set ocean = latest(canary).view.set("ocean");
    eventually([&] { return canary.check(ocean) == PSET_STATE_EVICTED; });
  }

  // Returns once any death that rank 3's daemon knows of now has been published.
  void await_verdicts() {
    Process canary = attach(6, PSET_ROLE_SPARE);
    publish(canary, Change().create("canary", {canary.id()}));
    canary = Process();
    wait_for(ranks[0], "canary", 2);
  }

  // The daemon writes its ties in the background, 24 bytes each.
  void await_ties(uintmax_t count) {
    eventually([&] { return fs::file_size(cluster.directory(0) / "_pset.tethers") >= 24 * count; });
  }

  void restart_empty_under_another_boot() {
    cluster.kill(0);
    fs::remove_all(cluster.directory(0));
    ::setenv("PSET_BOOT_ID", "the next boot", 1);
    cluster.start(0);
    ::unsetenv("PSET_BOOT_ID");
  }

  uint32_t ice_vacancies() { return wait_for(ranks[0], "ice", 2).view.set("ice").vacancies(); }

 private:
  std::unique_ptr<Child> child_;
};

TEST_F(Deaths, ACrashIsSeenThoughAForkedChildLivesOn) {
  begin(3);
  cluster.hold(true);  // so that silence evicts nobody
  std::array<int, 2> lifeline{};
  ASSERT_EQ(::pipe(lifeline.data()), 0);
  Child& child = start_rank_3(PSET_OK, [&](Process& process) {
    if (::fork() != 0) ::raise(SIGKILL);
    ::close(lifeline[1]);
    char byte = 0;
    process = Process();
    ::_exit(static_cast<int>(::read(lifeline[0], &byte, 1)));
  });
  child.join();
  EXPECT_EQ(ice_vacancies(), 1U);
  for (const int end : lifeline) ::close(end);
}

TEST_F(Deaths, AForkedChildCannotUseOrHarmItsParentsHandles) {
  begin();
  Child child([&] {
    if (status_of([&] { ranks[0].latest(); }) != PSET_BAD_ARGUMENT) ::_exit(1);
    ranks.clear();
    latest(observe(0));
  });
  EXPECT_EQ(child.join(), 0);
  EXPECT_EQ(rebuild("coupled", 4)[0].set.version(), 1U);
}

TEST_F(Deaths, ASleeperIsEvictedAndLearnsItWithoutAsking) {
  begin(3, kQuick);
  Child& child = start_idle_rank_3();
  child.stop();
  EXPECT_EQ(ice_vacancies(), 1U);
  child.signal(SIGCONT);
  EXPECT_EQ(child.join(), 0);
  EXPECT_EQ(latest(ranks[0]).view.version("ocean"), 1U);
}

TEST_F(Deaths, AProcessUnderADebuggerIsNotFrozen) {
  begin(3, kQuick);
  Child& child = start_idle_rank_3();
  child.stop();
  ASSERT_EQ(::ptrace(PTRACE_SEIZE, child.pid(), nullptr, nullptr), 0);
  outlast_a_timeout();
  outlast_a_timeout();
  EXPECT_EQ(latest(ranks[0]).view.version("ice"), 1U);
  ::waitpid(child.pid(), nullptr, __WALL);
  ASSERT_EQ(::ptrace(PTRACE_DETACH, child.pid(), nullptr, nullptr), 0);
  EXPECT_EQ(ice_vacancies(), 1U);
}

TEST_F(Deaths, AHoldExcusesNoCrash) {
  begin(3, kQuick);
  Child& child = start_idle_rank_3();
  cluster.hold(true);
  child.signal(SIGKILL);
  EXPECT_EQ(ice_vacancies(), 1U);
}

TEST_F(Deaths, AManualHeartbeatCatchesAHangButNotAWait) {
  begin(3, kQuick);
  ranks.push_back(attach(3, PSET_ROLE_LAYOUT, true));
  Child waiting([&] {
    Process spare = attach(4, PSET_ROLE_SPARE, true);
    spare.rebuild("ice", 1, 0, kLong);
  });
  EXPECT_EQ(waiting.join(), 0);
  EXPECT_REFUSAL(ranks[3].rebuild("ice"), PSET_EVICTED, "heartbeat");
  EXPECT_REFUSAL(ranks[3].publish(Change().erase("coupled", 1)), PSET_EVICTED, "heartbeat");
  EXPECT_GE(latest(ranks[3]).view.version("ice"), 2U);
}

TEST_F(Deaths, ADeathDuringTheDaemonsAbsenceNeedsNoTimeout) {
  begin(3, kEndless);
  Child& child = start_idle_rank_3();
  await_ties(2);
  cluster.kill(0);
  child.signal(SIGKILL);
  cluster.start(0);
  EXPECT_EQ(ice_vacancies(), 1U);
  EXPECT_EQ(latest(ranks[0]).view.version("ocean"), 1U);
}

TEST_F(Deaths, ADeathThatAnEmptiedDirectoryHidesIsFoundByTheTimeout) {
  begin(3, kQuick);
  Child& child = start_idle_rank_3();
  cluster.kill(0);
  child.signal(SIGKILL);
  fs::remove_all(cluster.directory(0));
  cluster.start(0);
  EXPECT_EQ(ice_vacancies(), 1U);
  EXPECT_EQ(latest(ranks[0]).view.version("ocean"), 1U);
}

TEST_F(Deaths, AProcessThatOutlivedAnEmptiedDirectoryIsTiedAgain) {
  begin(3, kEndless);
  Child& child = start_rank_3(PSET_OK, [](Process& process) {
    wait_for(process, "ocean", 2);
    latest(process);
    ::raise(SIGSTOP);
  });
  cluster.kill(0);
  fs::remove_all(cluster.directory(0));
  cluster.start(0);
  touch(ranks[1], "ocean");
  ::waitpid(child.pid(), nullptr, WUNTRACED);
  latest(ranks[0]);
  await_ties(2);
  cluster.kill(0);
  child.signal(SIGKILL);
  cluster.start(0);
  EXPECT_EQ(ice_vacancies(), 1U);
}

TEST_F(Deaths, AFrozenProcessOutlastsItsDaemonsRestartUntilItIsKilled) {
  begin(3, kEndless);
  Child& child = start_idle_rank_3();
  child.stop();
  await_ties(2);
  cluster.kill(0);
  cluster.start(0);
  await_verdicts();
  EXPECT_EQ(latest(ranks[0]).view.version("ice"), 1U);
  child.signal(SIGKILL);
  EXPECT_EQ(ice_vacancies(), 1U);
}

TEST_F(Deaths, AFrozenProcessOutlastsARestartOnACopyOfTheDirectory) {
  begin(3, kEndless);
  start_idle_rank_3().stop();
  cluster.kill(0);
  for (const char* name : {"log", "_pset.tethers"}) {
    fs::copy(cluster.directory(0) / name, cluster.directory(0) / "copy");
    fs::rename(cluster.directory(0) / "copy", cluster.directory(0) / name);
  }
  cluster.start(0);
  await_verdicts();
  EXPECT_EQ(latest(ranks[0]).view.version("ice"), 1U);
}

TEST_F(Deaths, ARebootNeedsNoTimeoutThoughItEmptiesTheDirectory) {
  begin(3, kEndless);
  Child& child = start_idle_rank_3();
  child.stop();
  restart_empty_under_another_boot();
  EXPECT_EQ(wait_for(ranks[1], "ice", 2).view.set("ice").vacancies(), 1U);
}

TEST_F(Deaths, ABootIdThatTheProcessDidNotShareProvesNothing) {
  cluster.init(kLayout, kEndless);
  for (int rank = 0; rank < 3; ++rank) ranks.push_back(attach(rank));
  ::setenv("PSET_BOOT_ID", "a container's", 1);
  start_idle_rank_3().stop();
  ::unsetenv("PSET_BOOT_ID");
  ranks[0] = Process();
  restart_empty_under_another_boot();
  ranks[0] = observe(0);
  await_verdicts();
  EXPECT_EQ(latest(ranks[0]).view.version("ice"), 1U);
}

TEST_F(Deaths, TethersThatCannotBeOpenedCostNoAttach) {
  cluster.kill(0);
  fs::remove(cluster.directory(0) / "_pset.tethers");
  fs::create_directory(cluster.directory(0) / "_pset.tethers");
  cluster.start(0);
  begin();
  EXPECT_EQ(rebuild("coupled", 4)[0].set.version(), 1U);
}

// A lease makes the daemon's open() hang for 45 s, as a stalled file system would.
TEST_F(Deaths, TethersThatHangStopNeitherAttachesNorDeaths) {
  cluster.kill(0);
  const fs::path path = cluster.directory(0) / "_pset.tethers";
  const int file = ::open(path.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0600);
  ::signal(SIGIO, SIG_IGN);
  ASSERT_EQ(::fcntl(file, F_SETLEASE, F_RDLCK), 0);
  cluster.start(0);
  begin(3, kQuick);
  start_idle_rank_3().stop();
  EXPECT_EQ(ice_vacancies(), 1U);
  EXPECT_EQ(fs::file_size(path), 0U);
  ::fcntl(file, F_SETLEASE, F_UNLCK);
  ::close(file);
  await_ties(2);
}

TEST_F(Deaths, ALappedSleeperStillGetsItsMeetingsExactView) {
  begin(3);
  std::vector<uint32_t> ids;
  std::vector<Process> others;
  for (int rank = 10; rank < 210; ++rank) ids.push_back(others.emplace_back(attach(rank)).id());
  Child& child = start_rank_3(PSET_OK, [](Process& process) {
    // Rank 3 is alone on its connection, so its arrival leaves at once.
    Request request = process.rebuild_start("coupled", 1, 0, kLong);
    ::raise(SIGSTOP);
    const Result met = request.finish();
    if (met.view.names().size() != 3 || met.value != 1) ::_exit(2);
    if (latest(process).view.names().size() != 3 + 600) ::_exit(3);
  });
  ::waitpid(child.pid(), nullptr, WUNTRACED);
  rebuild("coupled", 3);
  std::mt19937 random(1);
  for (int count = 0; count < 600; ++count) {
    std::shuffle(ids.begin(), ids.end(), random);
    publish(ranks[0], Change().create("set" + std::to_string(count), ids));
  }
  child.signal(SIGCONT);
  EXPECT_EQ(child.join(), 0);
}

}  // namespace
}  // namespace api_test
