// Whole worlds of judges, which share one log, on seeded samples.
#include "launch/speed/speed_judge.hpp"

#include <gmock/gmock.h>

#include <functional>
#include <set>

#include "base/draws.hpp"

namespace pset::launch {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Cause = Slowness::Cause;

constexpr uint32_t kTwoMinutes = 22;  // of ticks, less the two that pass before the first sample
constexpr uint32_t kTwoHours = 1440;
constexpr uint32_t kProbe = 90'000;

// Changes a sound node's sample.
using Trouble = std::function<void(uint32_t node, SpeedSample& sample)>;

void slow_cores(SpeedSample& sample, double factor) {
  sample.probe_ns = static_cast<uint32_t>(sample.probe_ns * factor);
}

class SimulatedWorld {
 public:
  SimulatedWorld(uint32_t nodes, uint64_t seed) : draws_(seed) {
    for (uint32_t node = 0; node < nodes; ++node) judges_.emplace_back(NodeId(node), node, nodes);
  }

  // All nodes sample at one instant, so none sees a note of the same tick. One in 50 is lost.
  void run(uint32_t ticks, const Trouble& trouble = {}) {
    for (uint32_t tick = 0; tick < ticks; ++tick) {
      const NodeSpeeds seen = log;
      for (uint32_t node = 0; node < judges_.size(); ++node) {
        SpeedSample sample = noisy_sample();
        if (trouble) trouble(node, sample);
        const std::optional<SpeedNote> note = judges_[node].step(sample, seen);
        if (!note || draws_.below(50) == 0) continue;
        ++requests;
        log.apply({}, NodeId(node), *note);
        if (log.slow.contains(NodeId(node))) ever_named.insert(node);
      }
    }
  }

  bool chance(double probability) { return draws_.unit() < probability; }
  [[nodiscard]] Slowness slowness_of(uint32_t node) const {
    return log.slow.contains(NodeId(node)) ? log.slow.at(NodeId(node)).slowness : Slowness();
  }

  NodeSpeeds log;
  std::set<uint32_t> ever_named;
  uint32_t requests = 0;

 private:
  // One tick in twenty is far beyond the margins.
  SpeedSample noisy_sample() {
    SpeedSample sample{.to_others = draws_.unit() * (chance(0.05) ? 0.8 : 0.02),
                       .to_hypervisor = draws_.unit() * 0.005,
                       .probe_ns = kProbe};
    slow_cores(sample, 1 + draws_.unit() * (chance(0.05) ? 1 : 0.04));
    return sample;
  }

  Draws draws_;
  std::vector<SpeedJudge> judges_;
};

class SlowNodes : public testing::TestWithParam<std::tuple<uint32_t, uint64_t>> {
 protected:
  // Returns why that trouble had the node named, after it has ended and the node is cleared.
  Slowness play_spell(const std::function<void(SpeedSample&)>& trouble, uint32_t ticks) {
    world_.run(40);
    world_.run(ticks, [&](uint32_t node, SpeedSample& sample) {
      if (node == victim_) trouble(sample);
    });
    const Slowness slowness = world_.slowness_of(victim_);
    world_.run(2 * kTwoMinutes);
    EXPECT_THAT(world_.ever_named, ElementsAre(victim_));
    EXPECT_THAT(world_.log.slow, IsEmpty());
    return slowness;
  }

  uint32_t nodes_ = std::get<0>(GetParam());
  SimulatedWorld world_{nodes_, std::get<1>(GetParam())};
  uint32_t victim_ = std::get<1>(GetParam()) % nodes_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, SlowNodes,
                         testing::Combine(testing::Values(2U, 3U, 8U, 40U),
                                          testing::Range<uint64_t>(0, 5)));

TEST_P(SlowNodes, ANodeThatLosesTimeToOthersIsNamedAndCleared) {
  const Slowness slowness = play_spell([](SpeedSample& one) { one.to_others += 0.2; }, kTwoMinutes);
  EXPECT_EQ(slowness.cause, Cause::kOtherProcesses);
  EXPECT_NEAR(slowness.percent, 21, 2);
}

TEST_P(SlowNodes, SoIsOneThatLosesItToTheHypervisor) {
  EXPECT_EQ(play_spell([](SpeedSample& one) { one.to_hypervisor = 0.2; }, kTwoMinutes).cause,
            Cause::kHypervisor);
}

TEST_P(SlowNodes, SoIsOneWhoseRankIsOftenStopped) {
  uint32_t tick = 0;
  const auto stop = [&](SpeedSample& one) {
    one.absent = 0.2;
    one.is_stopped = tick++ % 5 == 0;
  };
  EXPECT_EQ(play_spell(stop, kTwoMinutes).cause, Cause::kStops);
}

TEST_P(SlowNodes, SoIsOneWhoseClockFalls) {
  const Slowness slowness =
      play_spell([](SpeedSample& one) { slow_cores(one, 1.25); }, kTwoMinutes);
  EXPECT_EQ(slowness.cause, Cause::kSlowCores);
  EXPECT_NEAR(slowness.percent, 25, 5);
}

TEST_P(SlowNodes, CoresThatWereAlwaysSlowNeedTwoOthersOfTheirKind) {
  world_.run(kTwoMinutes, [&](uint32_t node, SpeedSample& sample) {
    if (node == victim_) slow_cores(sample, 1.25);
  });
  EXPECT_EQ(world_.ever_named, nodes_ > 2 ? std::set{victim_} : std::set<uint32_t>());
}

TEST_P(SlowNodes, ANodeOfAnOlderKindIsNamedOnlyWhenItSlowsDown) {
  double factor = 1.4;
  const Trouble older = [&](uint32_t node, SpeedSample& sample) {
    if (node != victim_) return;
    sample.kind = 1;
    slow_cores(sample, factor);
  };
  world_.run(kTwoHours, older);
  EXPECT_THAT(world_.ever_named, IsEmpty());
  factor *= 1.25;
  world_.run(kTwoMinutes, older);
  EXPECT_THAT(world_.ever_named, ElementsAre(victim_));
}

TEST_P(SlowNodes, NoiseNamesNobodyAndAddsNothingToTheLog) {
  world_.run(kTwoHours);
  EXPECT_THAT(world_.ever_named, IsEmpty());
  EXPECT_EQ(world_.log.panel.size(), std::min(nodes_, NodeSpeeds::kPanelSize));
  EXPECT_LE(world_.requests, 2 * NodeSpeeds::kPanelSize);
}

// Ranks that sleep for want of work leave their cores idle, and a debugger has stopped one once.
TEST_P(SlowNodes, UnevenWorkNamesNobody) {
  uint32_t tick = 0;
  world_.run(kTwoHours, [&](uint32_t node, SpeedSample& sample) {
    if (node == victim_) return;
    if (world_.chance(0.5)) sample.probe_ns = 0;
    sample.absent = 0.5;
    sample.is_stopped = ++tick == 100;
  });
  EXPECT_THAT(world_.ever_named, IsEmpty());
}

TEST_P(SlowNodes, NobodyIsNamedWhenAllSlowDownAndRecoverTogether) {
  for (uint32_t ticks = 5; ticks < 60; ticks += 3) {
    world_.run(ticks);
    world_.run(ticks, [](uint32_t /*node*/, SpeedSample& sample) { sample.to_others += 0.25; });
    world_.run(ticks, [](uint32_t /*node*/, SpeedSample& sample) { slow_cores(sample, 1.3); });
  }
  EXPECT_THAT(world_.ever_named, IsEmpty());
}

TEST(ManySlowNodes, AFifthOf2500NodesAddOnlyATrickleToTheLog) {
  SimulatedWorld world(2500, 1);
  world.run(40);
  EXPECT_EQ(world.requests, NodeSpeeds::kPanelSize);
  uint32_t first = 500;
  const Trouble hot_racks = [&](uint32_t node, SpeedSample& sample) {
    if (node >= first && node < 1000) slow_cores(sample, 1.3);
  };
  world.run(kTwoMinutes, hot_racks);
  EXPECT_EQ(world.log.slow.size(), NodeSpeeds::kMaxNamed);
  world.requests = 0;
  for (; first < 600; ++first) world.run(3, hot_racks);
  EXPECT_LE(world.requests, 300U);  // one a tick
  EXPECT_GE(*world.ever_named.begin(), 500U);
  EXPECT_LT(*world.ever_named.rbegin(), 1000U);
}

}  // namespace
}  // namespace pset::launch
