// Plays events on a launcher's Machine, and gives its effects as words.
#pragma once

#include <gtest/gtest.h>

#include <cstring>

#include "base/overloaded.hpp"
#include "launch/policy/group_lifecycle.hpp"
#include "os/spawn.hpp"

namespace pset::launch {

using namespace std::chrono_literals;
using Kind = Ending::Kind;

constexpr uint64_t kShape = 1;
constexpr uint64_t kOtherShape = 2;

inline std::string word_for(const Effect& effect) {
  return std::visit(
      Overloaded{
          [](const StartRanks&) -> std::string { return "start"; },
          [](ReleaseRanks ranks) -> std::string { return ranks.early ? "early" : "release"; },
          [](SignalRanks ranks) -> std::string { return sigabbrev_np(ranks.signal); },
          [](KillRanks) -> std::string { return "kill"; },
          [](const Arrive&) -> std::string { return "arrive"; },
          [](const GiveWay&) -> std::string { return "give-way"; },
          [](Linger) -> std::string { return "linger"; },
          [](Confirm) -> std::string { return "confirm"; },
          [](const EndJob& job) { return fmt::format("end:{}", job.end.status); },
          [](const Say&) -> std::string { return "say"; },
          [](Quit quit) { return fmt::format("quit:{}", quit.status); }},
      effect);
}

// A launcher that holds ranks 2 and 3 of 4.
class MachineTest : public testing::Test {
 protected:
  std::string step(Event event) {
    std::vector<std::string> words;
    for (const Effect& effect : machine_.step(clocks_, std::move(event))) {
      if (const auto* arrive = std::get_if<Arrive>(&effect)) brought_ = arrive->ending;
      if (const auto* how = std::get_if<GiveWay>(&effect)) handed_ = how->crashes;
      words.push_back(word_for(effect));
    }
    return fmt::to_string(fmt::join(words, " "));
  }

  std::string meet(const Ending& least, uint64_t shape = kShape) {
    const World world{.restarts = restarts_++,
                      .checkpoint = checkpoint_,
                      .shape = shape,
                      .nodes = {0, 0, 1, 1},
                      .local = {{.rank = 2}, {.rank = 3}}};
    std::string words = step(Met{.world = world,
                                 .least = Ending::unpack(least.pack()),
                                 .crashes = std::exchange(handed_, {}),
                                 .follows_warning = was_warned_});
    if (words == "start") released_ = tick() == "release";
    return words;
  }

  std::string tick() {
    return step(
        Tick{.lease = {leased_until_.value_or(clocks_.now + 1h), clear_at_}, .grace = grace_});
  }

  std::string run_for(Duration time) {
    std::string words;
    for (const Time end = clocks_.now + time; clocks_.now < end;) {
      clocks_.now += kTickInterval;
      words += tick();
    }
    return words;
  }

  std::string crash(uint32_t rank, int signal) {
    EXPECT_EQ(step(Checked{PSET_STATE_CHANGED}), "kill");
    EXPECT_EQ(step(RanksGone{}), "arrive");
    return meet({Kind::kSignalled, rank, static_cast<uint8_t>(status_for(signal))});
  }

  void end_with(Event event) {
    EXPECT_EQ(step(std::move(event)), "kill");
    EXPECT_EQ(step(RanksGone{}), "arrive");
  }

  void begin() { ASSERT_EQ(meet({}), "start"); }

  void end_unstarted() {
    EXPECT_EQ(step(RankExited{2, 127}), "kill");
    EXPECT_EQ(step(RanksGone{}), "");
  }

  std::string lose_lease() {
    leased_until_ = clocks_.now + 1500ms - Machine::kBriefStop;
    EXPECT_EQ(run_for(1400ms), "");
    return run_for(100ms);
  }

  // The lease is back at once, so only a majority's word is missing afterwards.
  std::string lose_touch() {
    leased_until_ = clocks_.now;
    EXPECT_EQ(tick(), "");
    const std::string words = step(Checked{PSET_STATE_OUT_OF_TOUCH});
    leased_until_.reset();
    return words + tick();
  }

  // The launcher does not run until its ranks' lease has been over for that time.
  void oversleep(Duration time) {
    leased_until_ = clocks_.now + 500ms;
    EXPECT_EQ(tick(), "");
    leased_until_.reset();
    clocks_.now += 500ms + time;
  }

  Machine machine_{Policy{}};
  Clocks clocks_;
  Ending brought_;
  std::vector<int64_t> handed_;       // to the next world
  std::optional<Time> leased_until_;  // or else it is renewed
  Time clear_at_;
  GraceFacts grace_;
  bool was_warned_ = false;
  bool released_ = false;  // at the last meeting
  uint64_t restarts_ = 0;
  std::optional<int64_t> checkpoint_;
};

}  // namespace pset::launch
