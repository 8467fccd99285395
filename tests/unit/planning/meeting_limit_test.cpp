#include "job.hpp"

namespace pset::test {
namespace {

class MeetingLimit : public testing::Test {
 protected:
  Job job{fmt::format("meeting_limit = '30s'\n{}", kCoupled), 8};
};

TEST_F(MeetingLimit, ReplacesAMemberThatNeverComes) {
  job.pass(1h);
  job.arrive(at("ocean", 1), 1, {1});
  job.pass(30s - 1ms);
  job.arrive(at("ocean", 1), 1, {3, 4});
  EXPECT_EQ(job.show("ocean"), "ocean@1: 1 2 3 4");
  job.pass(1ms);
  EXPECT_EQ(job.show("ocean"), "ocean@2: 1 7 3 4");
  EXPECT_EQ(job.directory.processes().departure(ProcessId(2)), Cause::kMissedMeeting);
  job.pass(1h);
  EXPECT_EQ(job.planner->deadline(), kNever);
}

TEST_F(MeetingLimit, StartsAgainAfterAHold) {
  job.arrive(at("ocean", 1), 1, {1, 3, 4});
  ASSERT_THAT(job.ask(Hold{}), IsOk());
  job.pass(1h);
  ASSERT_THAT(job.ask(Hold{false}), IsOk());
  job.pass(29s);
  EXPECT_EQ(job.view().epoch(), Epoch(1));
  job.pass(1s);
  EXPECT_EQ(job.show("ocean"), "ocean@2: 1 7 3 4");
}

TEST_F(MeetingLimit, CallsTheOthersBeforeItBelievesAFewWhoCameBack) {
  job.arrive(at("ocean", 1), 1, {1, 2, 3, 4});
  job.settle();
  job.arrive(at("ocean", 1), 2, {1});
  job.pass(30s);
  EXPECT_EQ(job.show("ocean"), "ocean@2: 1 2 3 4");
}

TEST_F(MeetingLimit, SparesThoseWhoWaitAtAnotherMeeting) {
  job.arrive(at("ocean", 1), 1, {1, 2, 3});
  job.pass(10s);
  job.arrive(at("ice", 1), 1, {4, 5});
  job.pass(20s);
  EXPECT_EQ(job.view().epoch(), Epoch(1));
  job.pass(10s);
  EXPECT_EQ(job.show("coupled"), "coupled@2: 1 2 3 4 5 7");
}

TEST_F(MeetingLimit, GivesTheWholeLimitToOneWhomAnotherMeetingHasLetGo) {
  job.arrive(at("ocean", 1), 1, {1, 2, 3});
  job.pass(20s);
  job.arrive(at("ice", 1), 1, {4, 5});
  job.pass(29s);
  job.arrive(at("ice", 1), 1, {6});
  job.settle();
  job.pass(11s);
  job.pass(19s - 1ms);
  EXPECT_EQ(job.view().epoch(), Epoch(1));
  job.pass(1ms);
  EXPECT_EQ(job.show("ocean"), "ocean@2: 1 2 3 7");
}

TEST_F(MeetingLimit, ReplacesNobodyBesideAVacancy) {
  job.kill({1, 7, 8});
  job.arrive(at("ocean", 2), 1, {2, 3});
  job.pass(1h);
  EXPECT_EQ(job.show("ocean"), "ocean@2: 0 2 3 4");
}

TEST(NoMeetingLimit, IsTheDefault) {
  Job job(kCoupled, 8);
  job.arrive(at("ocean", 1), 1, {1, 3, 4});
  job.pass(100h);
  EXPECT_EQ(job.view().epoch(), Epoch(1));
}

}  // namespace
}  // namespace pset::test
