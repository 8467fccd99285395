#include <gmock/gmock.h>

#include "sample_history.hpp"

namespace pset::drill {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Figures = SampleHistory;

TEST_F(Figures, TimeAnEventToItsSlowestProcess) {
  const Json event = report().json["events"][0];
  EXPECT_EQ(event["do"], "kill_process");
  EXPECT_EQ(event["at_s"], 2.0);
  EXPECT_EQ(event["victims"], 1);
  EXPECT_EQ(event["view_ms"], 10.0);
  EXPECT_EQ(event["rebuilt_ms"], 30.0);
  EXPECT_EQ(event["versions"], 1);
  EXPECT_EQ(event["rounds"], 2);
}

TEST_F(Figures, CountElectionsAsRounds) {
  history.samples[1].term = history.samples[2].term = 65538;
  EXPECT_EQ(report().json["events"][0]["rounds"], 3);
}

TEST_F(Figures, LeaveOutAProcessThatIsCutOff) {
  fault(FaultKind::kCut, {4}, 2.025);
  last(Op::kRebuild, 4).end = at(9);
  EXPECT_EQ(report().json["events"][0]["view_ms"], 9.0);
  EXPECT_EQ(report().json["events"][0]["rebuilt_ms"], 30.0);
}

TEST_F(Figures, AreSharedByEventsOfOneBurst) {
  strike(1, Action::kDegrade, 2.005);
  strike(2, Action::kHeal, 3);
  const Json events = report().json["events"];
  for (const int index : {0, 1}) {
    EXPECT_EQ(events[index]["rebuilt_ms"], 25.0);
    EXPECT_EQ(events[index]["rebuilt_from_first_ms"], 30.0);
  }
  EXPECT_EQ(events[2]["view_ms"], 0.0);
  EXPECT_EQ(events[2]["versions"], 0);
  EXPECT_FALSE(events[2].contains("rebuilt_ms"));
}

TEST_F(Figures, CoverAWholeWindowAlthoughTheJobSettledInIt) {
  history.strikes.insert(history.strikes.begin(), {0, Action::kKillProcess, false, at(1), at(1)});
  const Json event = report().json["events"][0];
  EXPECT_EQ(event["rebuilt_ms"], 30.0);
  EXPECT_EQ(event["rebuilt_from_first_ms"], 1030.0);
}

TEST_F(Figures, DoNotBlameAnEventForTheNextOnesFault) {
  history.strikes.insert(history.strikes.begin(), {1, Action::kHeal, false, at(1), at(1)});
  history.strikes.back().time = at(2.001);
  const Json events = report().json["events"];
  EXPECT_NE(events[0]["burst"], events[1]["burst"]);
}

TEST_F(Figures, TimeAStormToItsLastAnswer) {
  strike(1, Action::kStorm, 5);
  latest(1, 2, 5.004).tag = 2;
  latest(2, 2, 5.007).tag = 2;
  latest(3, 2, 5.5);
  history.usages.push_back({.occurrence = 1, .messages = 40});
  const Json storm = report().json["events"][1];
  EXPECT_EQ(storm["answered_ms"], 7.0);
  EXPECT_EQ(storm["victims"], 2);
  EXPECT_EQ(storm["max_messages"], 40);
}

TEST_F(Figures, AreHeldToExpectations) {
  history.job.expect = {1, 2, std::chrono::milliseconds(30)};
  EXPECT_EQ(report().exit_code, 0);
  history.job.expect = {0, 1, std::chrono::milliseconds(29)};
  EXPECT_THAT(broken(), ElementsAre("agreed_within_s", "max_rounds", "max_versions"));
  EXPECT_THAT(summarize(report().json), HasSubstr("took 2 rounds, over 1"));
}

TEST_F(Figures, ShowADeathThatWasNeverRepaired) {
  fault(FaultKind::kProcessDead, {2}, 5);
  strike(1, Action::kKillProcess, 5);
  EXPECT_THAT(broken(), ElementsAre("catch_up"));
  EXPECT_EQ(report().json["events"][1]["settled"], false);
}

TEST_F(Figures, ShowAPublishThatCouldNotHappen) {
  strike(1, Action::kPublish, 5);
  EXPECT_EQ(report().exit_code, 2);
}

TEST_F(Figures, SumUpTheDaemons) {
  const Nanos span = std::chrono::seconds(10);
  for (const uint32_t node : {1, 2, 3}) {
    history.usages.push_back(
        {node, {}, span, span * node / 100, node * 1024, node * 7, node * 100});
  }
  EXPECT_EQ(report().json["daemons"], Json::parse(R"({"max_memory_mib": 3.0, "max_peers": 21,
      "median_cpu_percent": 2.0, "max_cpu_percent": 3.0, "max_messages": 300})"));
}

}  // namespace
}  // namespace pset::drill
