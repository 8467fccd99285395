#include "directory/wholeness.hpp"

#include "job.hpp"

namespace pset::test {
namespace {

constexpr std::string_view kOceanAndPool = R"(
  startup_limit = "5s"
  set = [{name = "ocean", ranks = "0"}, {name = "pool", ranks = "1-2", on_failure = "shrink"}])";

Hindrance hindrance(Job& job) {
  return hindrance_of(job.directory, job.planner->stuck_meetings(job.now + 1s));
}

TEST(Wholeness, ASetThatIsFormedEmptyIsEmptiedButDoesNotStopTheOthers) {
  Job job(kOceanAndPool, 1);
  EXPECT_THAT(unformed_sets(job.directory), testing::ElementsAre("pool"));
  job.pass(10s);
  EXPECT_TRUE(is_emptied(*job.view().find("pool"), job.directory));
  EXPECT_EQ(hindrance(job), Hindrance::kNone);
  ASSERT_THAT(job.ask(Leave{}, 1), IsOk());
  EXPECT_EQ(hindrance(job), Hindrance::kOnlySpares);
}

TEST(Wholeness, MembersThatLeaveHinderNothing) {
  Job job(kOceanAndPool, 4);
  for (const uint32_t member : {1, 2, 3}) {
    EXPECT_EQ(hindrance(job), Hindrance::kNone);
    ASSERT_THAT(job.ask(Leave{}, member), IsOk());
  }
  EXPECT_EQ(hindrance(job), Hindrance::kFinished);
}

TEST(Wholeness, OneThatWasTakenOutMayStillBeAtWork) {
  Job job(R"(set = [{name = "ocean", ranks = "0-1"}])", 2);
  ASSERT_THAT(job.publish({edit(EditKind::kRemove, job.current("ocean"), {1})}), IsOk());
  ASSERT_THAT(job.ask(Leave{}, 2), IsOk());
  EXPECT_EQ(hindrance(job), Hindrance::kNone);
  ASSERT_THAT(job.ask(Leave{}, 1), IsOk());
  EXPECT_EQ(hindrance(job), Hindrance::kFinished);
}

TEST(Wholeness, AJobWhoseSetsAreDeletedIsFinishedOnceItsMembersHaveGone) {
  Job job(kOceanAndPool, 4);
  for (const char* name : {"ocean", "pool"}) {
    ASSERT_THAT(job.publish({edit(EditKind::kDelete, job.current(name))}), IsOk());
  }
  for (const uint32_t member : {1, 2, 3}) {
    EXPECT_EQ(hindrance(job), Hindrance::kNone);
    ASSERT_THAT(job.ask(Leave{}, member), IsOk());
  }
  EXPECT_EQ(hindrance(job), Hindrance::kFinished);
}

TEST(Wholeness, MembersOfADeletedSetThatCrashHaveNotFinished) {
  Job job(R"(set = [{name = "ocean", ranks = "0-1"}])", 2);
  ASSERT_THAT(job.publish({edit(EditKind::kDelete, job.current("ocean"))}), IsOk());
  job.kill({1, 2});
  EXPECT_EQ(hindrance(job), Hindrance::kOnlySpares);
}

TEST(Wholeness, CrashedMembersHaveNotFinishedThoughASpareOrOneOfThemHasLeft) {
  for (const uint32_t leaver : {1, 3}) {
    Job job(R"(set = [{name = "ocean", ranks = "0-1"}])", 3);
    ASSERT_THAT(job.publish({edit(EditKind::kDelete, job.current("ocean"))}), IsOk());
    ASSERT_THAT(job.ask(Leave{}, leaver), IsOk());
    leaver == 1 ? job.kill({2}) : job.kill({1, 2});
    EXPECT_EQ(hindrance(job), Hindrance::kOnlySpares) << leaver;
  }
}

TEST(Wholeness, CrashedMembersHaveNotFinishedIfTheirSetIsDeletedLater) {
  Job job(R"(set = [{name = "ocean", ranks = "0-1"}])", 2);
  ASSERT_THAT(job.ask(Leave{}, 1), IsOk());
  job.kill({2});
  ASSERT_THAT(job.publish({edit(EditKind::kDelete, job.current("ocean"))}), IsOk());
  EXPECT_EQ(hindrance(job), Hindrance::kOnlySpares);
}

TEST(Wholeness, CrashedMembersHaveNotFinishedIfAnUndamagedSetIsDeletedLast) {
  Job job(R"(set = [{name = "ocean", ranks = "0-1"}, {name = "io", ranks = "0"}])", 2);
  ASSERT_THAT(job.publish({edit(EditKind::kRemove, job.current("io"), {1})}), IsOk());
  job.kill({1, 2});
  for (const char* name : {"ocean", "io"}) {
    ASSERT_THAT(job.publish({edit(EditKind::kDelete, job.current(name))}), IsOk());
  }
  EXPECT_EQ(hindrance(job), Hindrance::kOnlySpares);
}

constexpr std::string_view kOceanAndIo =
    R"(set = [{name = "ocean", ranks = "0-1"}, {name = "io", ranks = "0"}])";

TEST(Wholeness, CrashedMembersHaveNotFinishedIfSomeLeftAndSetsGoOneByOne) {
  Job job(kOceanAndIo, 2);
  ASSERT_THAT(job.ask(Leave{}, 1), IsOk());
  job.kill({2});
  for (const char* name : {"ocean", "io"}) {
    ASSERT_THAT(job.publish({edit(EditKind::kDelete, job.current(name))}), IsOk());
    EXPECT_EQ(hindrance(job), Hindrance::kOnlySpares) << name;
  }
}

TEST(Wholeness, AJobMayDeleteItsDamagedSetAndFinishOnAnother) {
  Job job(kOceanAndIo, 2);
  job.kill({2});
  ASSERT_THAT(job.publish({edit(EditKind::kDelete, job.current("ocean"))}), IsOk());
  ASSERT_THAT(job.ask(Leave{}, 1), IsOk());
  EXPECT_EQ(hindrance(job), Hindrance::kFinished);
  ASSERT_THAT(job.publish({edit(EditKind::kDelete, job.current("io"))}), IsOk());
  EXPECT_EQ(hindrance(job), Hindrance::kFinished);
}

TEST(Wholeness, OrMeetOrCommitOnAnotherAndDeleteThatToo) {
  for (const bool meets : {true, false}) {
    Job job(kOceanAndIo, 2);
    job.kill({2});
    ASSERT_THAT(job.publish({edit(EditKind::kDelete, job.current("ocean"))}), IsOk());
    if (meets) {
      job.arrive(job.current("io"), 1, {1});
      job.settle();
    } else {
      ASSERT_THAT(job.ask(Keep{job.current("io"), 5}, 1), IsOk());
    }
    ASSERT_THAT(job.publish({edit(EditKind::kDelete, job.current("io"))}), IsOk());
    ASSERT_THAT(job.ask(Leave{}, 1), IsOk());
    EXPECT_EQ(hindrance(job), Hindrance::kFinished) << meets;
  }
}

TEST(Wholeness, OneThatWasTakenOutBeforeTheDeletionDoesNotSpoilTheFinish) {
  Job job(R"(set = [{name = "ocean", ranks = "0-1"}])", 2);
  ASSERT_THAT(job.publish({edit(EditKind::kRemove, job.current("ocean"), {1})}), IsOk());
  ASSERT_THAT(job.publish({edit(EditKind::kDelete, job.current("ocean"))}), IsOk());
  job.kill({1});
  ASSERT_THAT(job.ask(Leave{}, 2), IsOk());
  EXPECT_EQ(hindrance(job), Hindrance::kFinished);
}

TEST(Wholeness, ARepairedCrashAndASparesDoNotSpoilTheFinishOfADeletedSet) {
  Job job(R"(set = [{name = "ocean", ranks = "0"}])", 3);
  job.kill({1});
  const uint32_t heir = job.directory.processes().is_spare(ProcessId(2)) ? 3 : 2;
  ASSERT_THAT(job.publish({edit(EditKind::kDelete, job.current("ocean"))}), IsOk());
  job.kill({5 - heir});
  ASSERT_THAT(job.ask(Leave{}, heir), IsOk());
  EXPECT_EQ(hindrance(job), Hindrance::kFinished);
}

TEST(Wholeness, AVacancyHindersIfItsHolderFailedOrOthersWaitForIt) {
  Job job(kCoupled, 6);
  ASSERT_THAT(job.ask(Leave{}, 1), IsOk());
  EXPECT_EQ(hindrance(job), Hindrance::kNone);
  job.arrive(job.current("coupled"), 1, {2});
  EXPECT_EQ(hindrance(job), Hindrance::kVacancy);
  job.kill({6});
  EXPECT_EQ(hindrance(job), Hindrance::kVacancy);
}

}  // namespace
}  // namespace pset::test
