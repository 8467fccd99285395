// A job of several sets that have nothing in common, for tests of what one set costs the others.
#pragma once

#include "stage.hpp"

namespace pset::sim {

// Each of the sets m0 to m3 has two ranks on two machines of its own, and has met once. Two spares
// have a machine each. None of them runs beside the coordinator.
class Ensemble : public ::testing::Test {
 protected:
  static constexpr uint32_t kSets = 4;
  static constexpr uint32_t kSpare = 2 * kSets;
  // This is well under the time for which a repair waits for arrivals, and under a Beat.
  static constexpr Duration kAtOnce = 15ms;

  // With leases, each crash would oust a node, and that concerns everybody.
  static Shape shape() { return {.nodes = 24, .settings = {.fanout = 4}, .leases = false}; }

  explicit Ensemble(const Shape& chosen = shape()) : stage_(chosen, layout()) {
    const Machines machines = stage_.cluster.all_but({stage_.coordinator()});
    for (uint32_t rank = 0; rank < kSpare + 2; ++rank)
      ranks_.push_back(&stage_.attach(machines[rank], rank));
    for (uint32_t set = 0; set < kSets; ++set) {
      for (const Pending& met : {rebuild(2 * set, set), rebuild(2 * set + 1, set)})
        stage_.finish(met);
    }
    stage_.settle();
    stage_.run_for(1s);
  }

  static std::string name(uint32_t set) { return fmt::format("m{}", set); }
  static SetName first(uint32_t set) { return {name(set), Version(1)}; }

  Pending rebuild(uint32_t rank, uint32_t set) {
    return stage_.start(*ranks_[rank], RebuildCall{name(set)});
  }
  // Both members come to the set's next meeting. The answer is its first member's.
  Pending meet(uint32_t set) {
    stage_.start(*ranks_[2 * set + 1], MeetCall{first(set)});
    return stage_.start(*ranks_[2 * set], MeetCall{first(set)});
  }
  Pending commit(uint32_t set, int64_t value) {
    return stage_.start(*ranks_[2 * set], CommitCall{{first(set), value}});
  }
  // Kills the set's second member, and runs until its first is told.
  void crash_in(uint32_t set) {
    ranks_[2 * set + 1]->program().kill();
    ASSERT_TRUE(stage_.eventually(
        [&] { return ranks_[2 * set]->check(first(set)) == PSET_STATE_CHANGED; }));
  }
  [[nodiscard]] bool answered_at_once(const Pending& pending) {
    return stage_.eventually([&] { return pending->has_value(); }, kAtOnce);
  }
  // Runs until a routine Beat has just gone round.
  void await_beat() {
    bool seen = false;
    const auto before = std::exchange(stage_.cluster.on_send, [&](const Message& message) {
      const auto* down = std::get_if<Down>(&message.body);
      const auto* beat = down ? std::get_if<Beat>(&down->wave->question) : nullptr;
      seen |= beat && beat->routine;
    });
    EXPECT_TRUE(stage_.eventually([&] { return seen; }));
    stage_.cluster.on_send = before;
    stage_.run_for(10ms);
  }
  [[nodiscard]] uint64_t entries() { return stage_.cluster.ledger().last().value; }

  Stage stage_;
  std::vector<Process*> ranks_;

 private:
  static Layout layout() {
    Layout sets;
    for (uint32_t set = 0; set < kSets; ++set) sets.sets.push_back({name(set), {{2 * set, 2, 1}}});
    return sets;
  }
};

}  // namespace pset::sim
