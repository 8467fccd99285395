#include "job.hpp"

namespace api_test {
namespace {

class Meetings : public Job {
 protected:
  // Rank 0 gives up on a meeting of ocean@1, which then holds, and is superseded.
  uint64_t leave_rank_0_behind() {
    EXPECT_REFUSAL(ranks[0].rebuild("ocean", 5, 0, 0ms), PSET_TIMED_OUT, "ocean@1");
    Request other = ranks[1].rebuild_start("ocean", 6);
    const uint64_t stamp = ranks[2].rebuild("ocean", 7).set.stamp();
    other.finish();
    touch(ranks[1], "ocean");
    settle();
    return stamp;
  }
};

TEST_F(Meetings, AllGetOneViewTheLeastValueAndOneStamp) {
  begin();
  const std::vector<Result> first = rebuild("coupled", 4);
  const std::vector<Result> second = rebuild("coupled", 4);
  for (const Result& result : first) {
    EXPECT_EQ(result.value, 10);
    EXPECT_EQ(result.meeting, 1U);
    EXPECT_EQ(result.view.epoch(), first[0].view.epoch());
    EXPECT_EQ(result.set.stamp(), first[0].view.set("coupled").stamp());
    EXPECT_EQ(result.view.set("ocean").stamp(), first[0].view.set("ocean").stamp());
  }
  EXPECT_EQ(second[3].meeting, 2U);
  EXPECT_NE(second[0].set.stamp(), first[0].set.stamp());
  EXPECT_NE(second[0].view.set("ocean").stamp(), first[0].view.set("ocean").stamp());
  EXPECT_NE(first[0].view.set("ocean").stamp(), first[0].set.stamp());
}

TEST_F(Meetings, ANewVersionSupersedesAMeetAndMovesARebuildOn) {
  begin();
  const pset::Set old = ranks[0].lookup("ocean", 1).set;
  Request meeting = ranks[0].meet_start(old);
  Request rebuilding = ranks[1].rebuild_start("ocean", 3);
  touch(ranks[2], "ocean");
  EXPECT_REFUSAL(meeting.finish(), PSET_SUPERSEDED, "ocean@1");
  EXPECT_REFUSAL(ranks[0].meet(old), PSET_SUPERSEDED, "ocean@1");
  // Nobody polls rank 1's request meanwhile.
  Request again = ranks[0].rebuild_start("ocean", 4);
  EXPECT_EQ(ranks[2].rebuild("ocean", PSET_NO_VALUE, 0, kLong).value, 3);
  EXPECT_EQ(rebuilding.finish().set.version(), 2U);
  EXPECT_EQ(again.finish().meeting, 1U);
}

TEST_F(Meetings, ATimeoutNamesTheMissingAndARetryGetsTheSameMeeting) {
  begin();
  const pset::Set set = ranks[0].lookup("coupled", 1).set;
  Request second = ranks[1].rebuild_start("coupled", 8);
  eventually([&] {
    return status_of([&] { ranks[0].meet(set, 7, 100ms); }) == PSET_TIMED_OUT &&
           std::string(pset_error_message()).ends_with("missing ranks: 2-3");
  });
  Request third = ranks[2].rebuild_start("coupled", 9);
  EXPECT_EQ(ranks[3].rebuild("coupled").value, 7);
  const Result collected = ranks[0].meet(set, 1);
  EXPECT_EQ(collected.meeting, 1U);
  EXPECT_EQ(collected.value, 7);
}

TEST_F(Meetings, NothingNewerIsGivenBeforeAnOutcomeIsCollected) {
  begin();
  const uint64_t stamp = leave_rank_0_behind();
  EXPECT_REFUSAL(latest(ranks[0]), PSET_CONFLICT, "collect it");
  EXPECT_REFUSAL(ranks[0].lookup("ocean", 2), PSET_CONFLICT, "collect it");
  EXPECT_EQ(ranks[0].history("ocean", 2).set.version(), 2U);
  const Result collected = ranks[0].rebuild("ocean");
  EXPECT_EQ(collected.set.stamp(), stamp);
  EXPECT_EQ(collected.view.version("ocean"), 1U);
  EXPECT_EQ(latest(ranks[0]).view.version("ocean"), 2U);
}

TEST_F(Meetings, ReadsWaitForAnOpenRequestToCollect) {
  begin();
  leave_rank_0_behind();
  Request collecting = ranks[0].rebuild_start("ocean");
  Request reading = ranks[0].lookup_start("ocean", 2);
  EXPECT_FALSE(reading.test());
  EXPECT_REFUSAL(ranks[0].rebuild("ocean"), PSET_BAD_ARGUMENT, "another call");
  EXPECT_EQ(collecting.finish().set.version(), 1U);
  EXPECT_EQ(reading.finish().set.version(), 2U);
}

TEST_F(Meetings, EveryMemberAskingForANewerVersionMakesOne) {
  begin();
  for (const Result& result : rebuild("coupled", 4, 1)) EXPECT_EQ(result.set.version(), 2U);
  EXPECT_EQ(latest(ranks[0]).view.version("coupled"), 2U);
}

TEST_F(Meetings, AVacantRankHoldsAMeetingUpUntilASpareComes) {
  begin();
  const pset::Set before = ranks[0].lookup("ocean", 1).set;
  ranks[1] = Process();
  wait_for(ranks[0], "ocean", 2);
  EXPECT_REFUSAL(ranks[0].rebuild("ocean", 10, 0, 0ms), PSET_TIMED_OUT, "vacant ranks: 1");
  ranks[1] = attach(7);
  const std::vector<Result> results = rebuild("ocean", 3);
  EXPECT_EQ(results[2].set.member(1), ranks[1].id());
  EXPECT_THAT(before.diff(results[0].set), ElementsAre(1));
}

TEST_F(Meetings, ARebuildWaitsForTheLayoutsRanksToAttach) {
  begin(3);
  std::vector<Request> requests;
  for (Process& process : ranks) requests.push_back(process.rebuild_start("coupled"));
  ranks.push_back(attach(3));
  requests.push_back(ranks[3].rebuild_start("coupled"));
  EXPECT_EQ(finish(requests)[0].value, PSET_NO_VALUE);
}

TEST_F(Meetings, TheEndReachesSparesButSpoilsNoMeetingThatHeld) {
  begin();
  Process spare = attach(8);
  Request idle = spare.rebuild_start("coupled");
  leave_rank_0_behind();
  ranks[1].end(42, "done");
  for (size_t node = 0; node < kNodes; ++node) EXPECT_EQ(cluster.daemon(node).join(), 0);

  pset_result result;
  EXPECT_EQ(pset_finish(idle.release(), &result), PSET_ENDED);
  EXPECT_EQ(result.value, 42);
  const Result last = ranks[0].rebuild("ocean");
  EXPECT_EQ(last.value, 5);
  EXPECT_EQ(ranks[3].check(last.view.set("ice")), PSET_STATE_CHANGED);
  EXPECT_REFUSAL(ranks[0].rebuild("ocean"), PSET_ENDED, "done");
  EXPECT_REFUSAL(ranks[2].wait(), PSET_ENDED, "42");
  EXPECT_REFUSAL(ranks[2].latest(), PSET_ENDED, "42");
  EXPECT_REFUSAL(ranks[2].leave(), PSET_ENDED, "42");
}

}  // namespace
}  // namespace api_test
