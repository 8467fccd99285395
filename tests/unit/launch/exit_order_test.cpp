// A seed draws a node's worlds, how long each of their waits would last, and what befalls the job.
// The checks go by those draws alone.
#include "launch/policy/exit_order.hpp"

#include <gtest/gtest.h>

#include <random>

namespace pset::launch {
namespace {

using namespace std::chrono_literals;

constexpr Duration kGrace = 20s;
constexpr Duration kProcessTimeout = 5s;
constexpr Duration kTurn = 100ms;

// Each time counts from the step in which that wait begins.
struct DrawnWorld {
  std::string name;
  Time quits_at;
  bool quits_alone = false;
  Duration tells_requeue_for{};
  Duration saves_for{};
  Duration settles_for{};
  Duration has_leavers_for{};
  WorldStep step = WorldStep::kRunning;
  Time entered;
};

class Node {
 public:
  explicit Node(uint32_t seed) : random_(seed) {
    for (uint32_t count = has_many_worlds_ ? random_() % 5 : 1; count > 0; --count) {
      worlds_.push_back({std::to_string(count), Time() + some_time(), has_many_worlds_ && one_in(3),
                         some_time(), some_time(), some_time(), some_time()});
    }
  }

  void play() {
    for (size_t steps = 0; step_ != NodeStep::kDone; ++steps) {
      ASSERT_LT(now_, Time(10min)) << "the launcher never exits";
      ASSERT_LT(steps, 100'000U) << "the launcher spins";
      if (now_ >= interrupt_at_) order_.interrupt();
      if (now_ >= quits_at_) order_.note_quit(quit_);
      has_moved_ = false;
      for (const ExitEffect& effect : order_.step(facts()))
        std::visit([this](const auto& one) { check(one); }, effect);
      if (!has_moved_) now_ += kTurn;
    }
    EXPECT_FALSE(has_world_before(WorldStep::kDone));
  }

 private:
  bool one_in(uint32_t count) { return random_() % count == 0; }
  Duration some_time() { return static_cast<int>(one_in(2) ? 0 : random_() % 300) * kTurn; }
  Time perhaps() { return one_in(4) ? Time() + 3 * some_time() : kNever; }

  [[nodiscard]] bool lasts(Time since, Duration time) const { return now_ - since < time; }
  [[nodiscard]] Duration outage() const { return now_ > outage_at_ ? now_ - outage_at_ : 0s; }
  [[nodiscard]] bool is_interrupted() const { return now_ >= interrupt_at_; }
  [[nodiscard]] bool has_ended() const { return quit_.job_over || now_ >= ends_at_; }
  [[nodiscard]] bool is_concluded() const { return has_ended() && now_ >= concluded_at_; }
  [[nodiscard]] bool has_world_before(WorldStep step) const {
    return std::ranges::any_of(worlds_, [&](const DrawnWorld& one) { return one.step < step; });
  }

  ExitFacts facts() {
    ExitFacts facts{
        .now = now_,
        .has_job_ended = has_ended(),
        .is_job_concluded = is_concluded(),
        .out_of_touch_for = outage(),
        .holds_last_copy = step_ == NodeStep::kHandingOver && lasts(entered_, handover_),
        .owes_flush = step_ == NodeStep::kFlushing && lasts(entered_, flush_)};
    for (DrawnWorld& world : worlds_) {
      if (world.step == WorldStep::kRunning && now_ >= world.quits_at) {
        world.step = world.quits_alone ? WorldStep::kSettling : WorldStep::kSaving;
        world.entered = now_;
      }
      const auto holds = [&](WorldStep step, Duration time) {
        return world.step == step && lasts(world.entered, time);
      };
      if (world.step == WorldStep::kRunning) {
        ++facts.running;
      } else if (world.step != WorldStep::kDone) {
        facts.worlds.push_back({world.name, quit_, world.quits_alone,
                                holds(WorldStep::kSaving, world.tells_requeue_for),
                                holds(WorldStep::kSaving, world.saves_for),
                                holds(WorldStep::kSettling, world.settles_for),
                                holds(WorldStep::kAwaitsLeavers, world.has_leavers_for)});
      }
    }
    return facts;
  }

  void check(const WorldEnters& enters) {
    DrawnWorld& world = *std::ranges::find(worlds_, enters.name, &DrawnWorld::name);
    EXPECT_EQ(static_cast<int>(enters.step), static_cast<int>(world.step) + 1);
    const Duration stayed = now_ - world.entered;
    const bool is_cut_short = is_interrupted() || stayed >= kGrace;
    if (world.step == WorldStep::kSaving) {
      EXPECT_TRUE(stayed >= world.tells_requeue_for || is_interrupted() ||
                  outage() >= kProcessTimeout);
      EXPECT_TRUE(stayed >= world.saves_for || is_cut_short || has_ended() || !quit_.orderly);
      EXPECT_LE(stayed, std::max(world.tells_requeue_for, std::min(world.saves_for, kGrace)));
    } else if (world.step == WorldStep::kAwaitsNode) {
      EXPECT_GE(step_, NodeStep::kAwaitsSeals);
    } else if (world.step == WorldStep::kSettling) {
      EXPECT_TRUE(stayed >= world.settles_for || is_cut_short);
      EXPECT_LE(stayed, std::min(world.settles_for, kGrace));
    } else if (world.step == WorldStep::kFlushing) {
      EXPECT_TRUE(step_ >= NodeStep::kAwaitsLeavers ||
                  (world.quits_alone && step_ == NodeStep::kStays));
    } else {
      EXPECT_EQ(stayed, world.has_leavers_for);
    }
    world.step = enters.step;
    world.entered = now_;
    has_moved_ = true;
  }

  void check(NodeEnters enters) {
    EXPECT_EQ(static_cast<int>(enters.step), static_cast<int>(step_) + 1);
    const Duration stayed = now_ - entered_;
    if (step_ == NodeStep::kStays) {
      EXPECT_TRUE(now_ >= quits_at_ || std::ranges::any_of(worlds_, [](const DrawnWorld& one) {
                    return !one.quits_alone && one.step != WorldStep::kRunning;
                  }));
    } else if (step_ == NodeStep::kAwaitsWorlds) {
      EXPECT_FALSE(has_world_before(WorldStep::kAwaitsNode));
    } else if (step_ == NodeStep::kAwaitsSeals) {
      EXPECT_FALSE(has_world_before(WorldStep::kFlushing));
    } else if (step_ == NodeStep::kHandingOver) {
      EXPECT_TRUE(stayed >= std::min(handover_, kGrace) || is_interrupted() || has_ended());
      EXPECT_LE(stayed, quit_.job_over ? 0s : std::min(handover_, kGrace));
    } else if (step_ == NodeStep::kFlushing) {
      EXPECT_EQ(stayed < flush_, has_given_up_) << "a lost flush must not be silent";
    }
    step_ = enters.step;
    entered_ = now_;
    has_moved_ = true;
  }

  void check(WithdrawSlots /*withdraw*/) {
    EXPECT_TRUE(has_many_worlds_ && step_ == NodeStep::kAwaitsWorlds);
    EXPECT_TRUE(has_world_before(WorldStep::kAwaitsNode));
  }

  void check(GiveUpFlush give_up) {
    EXPECT_FALSE(give_up.why.empty());
    EXPECT_TRUE(is_interrupted() || is_concluded());
    has_given_up_ = true;
  }

  std::mt19937 random_;
  const bool has_many_worlds_ = one_in(2);
  const Quit quit_{.status = 143, .orderly = !one_in(4), .job_over = one_in(4)};
  const Time quits_at_ = has_many_worlds_ ? Time() + some_time() : kNever;
  const Time interrupt_at_ = perhaps();
  const Time ends_at_ = perhaps();
  const Time concluded_at_ = perhaps();
  const Time outage_at_ = perhaps();
  const Duration handover_ = some_time();
  const Duration flush_ = 4 * some_time();
  std::vector<DrawnWorld> worlds_;

  ExitOrder order_{Policy{.grace = kGrace}, has_many_worlds_, kProcessTimeout};
  Time now_;
  NodeStep step_ = NodeStep::kStays;
  Time entered_;
  bool has_moved_ = false;
  bool has_given_up_ = false;
};

TEST(ExitOrder, KeepsItsOrderAndCutsNoWaitShortWithoutAnExcuse) {
  for (uint32_t seed = 1; seed <= 3000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Node(seed).play();
  }
}

TEST(ExitOrder, GivesTheLauncherTheFailureOfAnyWorldAfterTheJobsEnd) {
  ExitOrder order(Policy(), true, kProcessTimeout);
  order.note_quit({.job_over = true});
  std::ignore = order.step(
      {.worlds = {{"a", {.status = 3, .job_over = true}}, {"b", {.status = 4, .job_over = true}}}});
  EXPECT_EQ(order.quit().value_or(Quit()).status, 3);
}

TEST(ExitOrder, TakesASigintBeforeTheQuitOnlyAsARequestToLeave) {
  ExitOrder order(Policy(), true, kProcessTimeout);
  order.interrupt();
  order.note_quit({.orderly = true});
  for (int turn = 0; turn < 10; ++turn) std::ignore = order.step({.owes_flush = true});
  EXPECT_EQ(order.node_step(), NodeStep::kFlushing);
}

}  // namespace
}  // namespace pset::launch
