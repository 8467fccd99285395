// A coordinator whose own machine limps hands over. One that is no worse than the others stays.
#include "stage.hpp"

namespace pset::sim {
namespace {

class Gray : public testing::TestWithParam<uint32_t> {
 protected:
  Gray() {
    stage_.attach_ranks(GetParam());
    stage_.run_for(2s);
    stage_.cluster.on_send = [this](const Message& message) {
      const auto* down = std::get_if<Down>(&message.body);
      const auto* pre_vote = down ? std::get_if<PreVote>(&down->wave->question) : nullptr;
      challenged_ |= pre_vote && pre_vote->deposes && !pre_vote->early;
      echoes_ += std::holds_alternative<Echo>(message.body);
    };
  }

  // It runs for 1 ms in each 100.
  void throttle(Machine machine, Duration after) {
    Timeline& timeline = stage_.cluster.timeline();
    timeline.after(after, [=, this] { stage_.daemon(machine).pause(); });
    timeline.after(after + 99ms, [=, this] {
      stage_.daemon(machine).resume();
      throttle(machine, 1ms);
    });
  }

  void expect_hand_over() {
    const auto has_successor = [&] {
      return stage_.cluster.coordinator().value_or(first_) != first_;
    };
    ASSERT_TRUE(stage_.eventually(has_successor, 5s));
    const Machine successor = stage_.coordinator();
    stage_.run_for(10s);
    EXPECT_EQ(stage_.coordinator(), successor);
    EXPECT_EQ(stage_.version("ocean"), 1);
  }

  void expect_no_challenge() {
    stage_.run_for(30s);
    EXPECT_FALSE(challenged_);
  }

  Stage stage_{{.nodes = GetParam()}, ocean_of(GetParam())};
  Machine first_ = stage_.coordinator();
  bool challenged_ = false;
  int echoes_ = 0;
};

TEST_P(Gray, ACoordinatorThatLosesThreeMessagesInTenHandsOver) {
  stage_.cluster.network().set_loss(first_, 0.3);
  expect_hand_over();
}

TEST_P(Gray, ACoordinatorWithAHundredthOfACoreHandsOver) {
  throttle(first_, 0s);
  expect_hand_over();
}

TEST_P(Gray, ItStaysIfAllDaemonsAreAsStarved) {
  for (const Machine machine : stage_.cluster.all_but({}))
    throttle(machine, machine * 37ms % 100ms);
  expect_no_challenge();
}

TEST_P(Gray, ItStaysIfAllDaemonsAreStarvedInStep) {
  for (const Machine machine : stage_.cluster.all_but({})) throttle(machine, 0s);
  expect_no_challenge();
}

TEST_P(Gray, ItStaysIfTheWholeNetworkIsLossyOrSlow) {
  for (const Weather weather : {Weather{.loss = 0.02}, {.loss = 0.08}, {.jitter = 30ms}}) {
    stage_.cluster.network().set_weather(weather);
    expect_no_challenge();
  }
}

TEST_P(Gray, ItStaysThroughOccasionalStallsBehindAFirewall) {
  stage_.daemon(first_).set_firewall(true);
  for (int stall = 0; stall < 10; ++stall) {
    stage_.daemon(first_).pause();
    stage_.run_for(280ms);
    stage_.daemon(first_).resume();
    stage_.run_for(2s);
  }
  EXPECT_FALSE(challenged_);
}

TEST_P(Gray, ASoundCoordinatorGetsAboutTwoEchoesASecond) {
  stage_.run_for(10s);
  EXPECT_NEAR(echoes_, 2 * 21, 2);
}

INSTANTIATE_TEST_SUITE_P(Nodes, Gray, testing::Values(3, 4, 5, 7, 12, 30, 60));

}  // namespace
}  // namespace pset::sim
