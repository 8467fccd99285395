// Which daemons are told of an alarm or a commit at once.
#include "ensemble.hpp"

namespace pset::sim {
namespace {

class Audiences : public Ensemble {
 protected:
  Audiences() { await_beat(); }

  // The daemons that have yet to apply the last committed entry.
  [[nodiscard]] Machines untold() {
    const Index last = stage_.cluster.ledger().last();
    return stage_.cluster.select(
        [&](const Daemon& daemon) { return daemon.node().applied() < last; });
  }
  [[nodiscard]] bool is_told(uint32_t rank) {
    return std::ranges::count(untold(), ranks_[rank]->program().machine()) == 0;
  }
};

TEST_F(Audiences, ARepairIsToldToItsMembersItsSpareAndItsVictimsNode) {
  const Pending spare = rebuild(kSpare, 0);
  const Pending other_spare = rebuild(kSpare + 1, 0);
  const uint64_t before = entries();
  crash_in(0);
  EXPECT_TRUE(answered_at_once(rebuild(0, 0)));
  stage_.run_for(2ms);
  EXPECT_EQ(entries(), before + 1);
  EXPECT_TRUE(spare->has_value() || other_spare->has_value());
  EXPECT_TRUE(is_told(1));
  EXPECT_GT(untold().size(), stage_.cluster.size() / 2);
  await_beat();
  EXPECT_TRUE(untold().empty());
}

TEST_F(Audiences, AMeetingIsToldToAllOfItsMembers) {
  for (uint32_t set = 0; set < kSets; ++set) {
    EXPECT_TRUE(answered_at_once(meet(set)));
    stage_.run_for(2ms);
    EXPECT_TRUE(is_told(2 * set + 1));
    EXPECT_FALSE(untold().empty());
  }
}

TEST_F(Audiences, ACommitAndItsRefusalAreToldToTheirCaller) {
  std::vector<Process*> callers = ranks_;
  for (const Machine machine : stage_.leaves()) callers.push_back(&stage_.observer(machine));
  int64_t value = 0;
  for (Process* caller : callers) {
    EXPECT_TRUE(answered_at_once(stage_.start(*caller, CommitCall{{first(0), ++value}})));
    EXPECT_TRUE(answered_at_once(stage_.start(*caller, CommitCall{{first(0), 0}})));
  }
}

TEST_F(Audiences, APublishIsToldToEverybody) {
  stage_.publish(*ranks_[0], create("new", {ranks_[0]->id().value}));
  stage_.run_for(2ms);
  EXPECT_TRUE(untold().empty());
}

TEST_F(Audiences, AReaderOutsideTheAudienceDoesNotWaitForARoutineBeat) {
  for (const Machine machine : stage_.leaves()) {
    Process& reader = stage_.observer(machine);
    stage_.run_for(1s);
    await_beat();
    stage_.finish(meet(0));
    EXPECT_TRUE(answered_at_once(stage_.start(reader, LatestCall{}))) << machine;
  }
}

}  // namespace
}  // namespace pset::sim
