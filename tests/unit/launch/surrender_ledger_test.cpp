// The node's surrender, against the waits that daemons keep. In each seeded run several worlds
// share a node, entries oust some of them at once, and their ranks die at different times.
#include "launch/policy/surrender_ledger.hpp"

#include <gtest/gtest.h>

#include <random>

namespace pset::launch {
namespace {

TEST(SurrenderLedger, ALoneWorldSurrendersAtOnce) {
  SurrenderLedger ledger;
  ledger.note_seated("a", Index(3));
  ledger.note_ranks_gone("a");
  EXPECT_FALSE(ledger.take());
  ledger.owe(Index(3), Index(9));
  const Surrender sent = ledger.take().value_or(Surrender());
  EXPECT_EQ(std::pair(sent.after, sent.through), std::pair(Index(3), Index(9)));
  EXPECT_FALSE(ledger.take());
}

TEST(SurrenderLedger, AnEndedWorldsRanksHoldUpTheSurrenderButNeedNoFence) {
  SurrenderLedger ledger;
  ledger.note_seated("a", Index(3));
  ledger.owe(Index(3), Index(9));
  EXPECT_TRUE(ledger.needs_fence(Index(9)));
  ledger.note_ended("a");
  EXPECT_FALSE(ledger.needs_fence(Index(9)));
  EXPECT_FALSE(ledger.take());
}

class SharedNode {
 public:
  explicit SharedNode(uint32_t seed) : dice_(seed) {
    for (const char* name : {"a", "b", "c", "d"}) worlds_.push_back({name});
  }

  void take_a_step() {
    Tenant& world = worlds_[dice_() % worlds_.size()];
    const auto roll = dice_() % 8;
    if (roll == 0) log_an_entry();
    if (roll == 1 && !world.has_ranks) start(world);
    if (roll == 2 && world.has_ranks) bury(world);
    if (roll > 2) look(world);
    surrender();
  }

  // Worlds that nothing has ousted run on, and must not keep the node from surrendering.
  void expect_no_wait_is_left() {
    for (Tenant& world : worlds_) {
      if (world.has_ranks && world.ousted_at) bury(world);
      look(world);
    }
    surrender();
    EXPECT_TRUE(waits_.empty()) << "a wait outlasts the ranks that it was for";
  }

 private:
  struct Tenant {
    std::string name;
    bool has_ranks = false;
    Index began_at;
    std::optional<Index> ousted_at;
  };

  void log_an_entry() {
    index_ = index_.next();
    for (Tenant& world : worlds_) {
      if (!world.has_ranks || world.ousted_at || dice_() % 2 == 0) continue;
      world.ousted_at = index_;
      waits_.insert(index_);
    }
  }

  void start(Tenant& world) {
    world = {world.name, true, index_};
    ledger_.note_seated(world.name, index_);
  }

  void bury(Tenant& world) {
    world.has_ranks = false;
    ledger_.note_ranks_gone(world.name);
    if (world.ousted_at) ledger_.owe(world.began_at, index_);
  }

  void look(const Tenant& world) {
    if (world.has_ranks && !world.ousted_at) ledger_.note_seated(world.name, index_);
  }

  void surrender() {
    const std::optional<Surrender> sent = ledger_.take();
    if (!sent) return;
    std::erase_if(waits_, [&](Index at) { return at > sent->after && at <= sent->through; });
    for (const Tenant& world : worlds_) {
      EXPECT_FALSE(world.has_ranks && world.ousted_at && !waits_.contains(*world.ousted_at))
          << "successors may start beside the ousted ranks of " << world.name;
    }
  }

  std::mt19937 dice_;
  SurrenderLedger ledger_;
  std::vector<Tenant> worlds_;
  Index index_{1};
  std::set<Index> waits_;  // the entries for which daemons wait for this node
};

TEST(SurrenderLedger, NoWaitEndsWhileAnOustedRankIsLeft) {
  for (uint32_t seed = 1; seed <= 500 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    SharedNode node(seed);
    for (int step = 0; step < 200 && !HasFailure(); ++step) node.take_a_step();
    node.expect_no_wait_is_left();
  }
}

}  // namespace
}  // namespace pset::launch
