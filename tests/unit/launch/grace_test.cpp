// What a launcher does between a request to exit and SIGKILL.
#include "machine_fixture.hpp"

namespace pset::launch {
namespace {

class GraceTest : public MachineTest {
 protected:
  GraceTest() {
    machine_ = Machine(Policy{.retries = {.limit = 10min}, .long_grace = 1h});
    begin();
  }
};

TEST_F(GraceTest, IsShortAtTheJobsEnd) {
  EXPECT_EQ(step(JobEnded{.in_our_world = true}), "linger TERM CONT");
  EXPECT_EQ(run_for(9900ms), "");
  EXPECT_EQ(run_for(100ms), "kill");
}

TEST_F(GraceTest, IsLongAtASignalUntilANodeThatStaysWaits) {
  EXPECT_EQ(step(Signalled{SIGTERM}), "linger TERM CONT");
  EXPECT_EQ(run_for(10min), "");
  grace_.do_others_wait = true;
  EXPECT_EQ(tick(), "kill");
}

TEST_F(GraceTest, OfAWindDownLastsUntilTheCommitThatIsUnderWay) {
  grace_.is_saving = true;
  EXPECT_EQ(step(WindDown{}), "TERM");
  EXPECT_EQ(step(CheckpointKept{}), "");
  EXPECT_EQ(run_for(10min), "");
  EXPECT_EQ(step(CheckpointKept{}), "");
  EXPECT_EQ(tick(), "kill");
}

TEST_F(GraceTest, LetsRanksThatIgnoreTheSignalFinish) {
  EXPECT_EQ(step(Signalled{SIGTERM, true}), "");
  EXPECT_EQ(run_for(1min), "");
  EXPECT_EQ(step(RanksGone{}), "arrive");
  EXPECT_EQ(step(Signalled{SIGTERM}), "");
  EXPECT_EQ(meet(brought_), "end:0");
  EXPECT_EQ(step(JobEnded{0}), "quit:0");
}

TEST_F(GraceTest, StartsNoRankAfterASignalThatWasIgnored) {
  EXPECT_EQ(step(Signalled{SIGTERM, true}), "");
  EXPECT_EQ(step(RanksGone{}), "arrive");
  EXPECT_EQ(meet({Kind::kOvertaken}), "quit:143");
}

TEST_F(GraceTest, EndsRanksThatIgnoreAWindDownAndDoNotFinish) {
  EXPECT_EQ(step(WindDown{true}), "");
  EXPECT_EQ(run_for(9900ms), "");
  EXPECT_EQ(run_for(100ms), "kill");
  EXPECT_EQ(step(RanksGone{}), "arrive");
  EXPECT_EQ(brought_.kind, Kind::kOvertaken);
}

TEST_F(GraceTest, A75IsRetriedAfterAFaultUnlessItAnswersAWarning) {
  ASSERT_EQ(crash(0, SIGKILL), "start");
  for (const bool was_warned : {false, true}) {
    EXPECT_EQ(step(RankExited{2, 75}), "");
    EXPECT_EQ(run_for(1s), "kill");
    EXPECT_EQ(step(RanksGone{}), "arrive");
    was_warned_ = was_warned;
    EXPECT_EQ(meet(brought_), was_warned ? "end:75" : "start");
  }
}

}  // namespace
}  // namespace pset::launch
