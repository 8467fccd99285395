// How long a lost coordinator takes, and a second node that is lost during its succession.
#include "stage.hpp"

namespace pset::sim {
namespace {

class Succession : public testing::Test {
 protected:
  static constexpr uint32_t kNodes = 40;
  static constexpr Machine kHeir = 34;  // of machine 0

  // A new job, half way between two beats. Its disks make an election take a while.
  Stage& begin() {
    Stage& stage = stage_.emplace(Shape{.nodes = kNodes, .sync_time = 20ms}, ocean_of(kNodes));
    stage.attach_ranks(kNodes);
    stage.run_for(6s);
    EXPECT_EQ(stage.coordinator(), 0);
    for (const uint64_t before = stage.daemon(0).messages(); stage.daemon(0).messages() == before;)
      stage.run_for(1ms);
    stage.run_for(50ms);
    return stage;
  }

  Duration time_to_evict(Machine machine) {
    const Time began = stage_->cluster.timeline().now();
    stage_->power_off(machine);
    EXPECT_TRUE(
        stage_->eventually([&] { return !stage_->cluster.sets().live(ProcessId(machine + 1)); }));
    return stage_->cluster.timeline().now() - began;
  }

  Duration time_of_a_lone_leaf() { return time_to_evict(begin().leaves().at(0)); }

 private:
  std::optional<Stage> stage_;
};

TEST_F(Succession, TheElectionCountsTowardsTheCoordinatorsSilence) {
  const Duration lone = time_of_a_lone_leaf();
  EXPECT_LT(time_to_evict(begin().coordinator()), lone + 15ms);
}

TEST_F(Succession, ASecondNodeInAnyPhaseTakesLittleLongerThanALoneOne) {
  const Duration lone = time_of_a_lone_leaf();
  for (const Duration after : {0ms, 75ms, 85ms, 95ms, 130ms, 220ms, 590ms, 620ms}) {
    for (const int role : {0, 1, 2}) {
      Stage& stage = begin();
      const Machine second = Machines{stage.leaves().at(0), stage.relays().at(1), kHeir}[role];
      stage.power_off(0);
      stage.run_for(after);
      EXPECT_LT(time_to_evict(second), lone * 5 / 4) << second << " " << after.count();
    }
  }
}

TEST(AnAttach, WhoseLateCopyReachesTheNextCoordinatorIsAppliedOnce) {
  Stage stage({.nodes = 5}, ocean_of(1));
  const Machine home = stage.leaves().back();
  std::optional<Message> copy;
  stage.cluster.on_send = [&](const Message& message) {
    const auto* upward = std::get_if<Upward>(&message.body);
    if (upward != nullptr && !upward->requests.empty() && !copy) copy = message;
  };
  stage.attach(home, 0);
  ASSERT_TRUE(copy);
  stage.kill_daemon(stage.coordinator());
  stage.run_for(1s);
  stage.daemon(stage.coordinator()).deliver(home, *copy);
  stage.run_for(1s);
  EXPECT_FALSE(stage.cluster.sets().live(ProcessId(2)));
}

}  // namespace
}  // namespace pset::sim
