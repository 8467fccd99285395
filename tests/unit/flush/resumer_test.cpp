#include "flush/resumer.hpp"

#include <gmock/gmock.h>

#include "base/overloaded.hpp"

namespace pset::flush {
namespace {

using namespace std::chrono_literals;

// A world with one rank on each node resumes from a folder that lists checkpoints 20 and 10.
class SecondLook : public testing::Test {
 protected:
  // What a node finds in the last rank's files of checkpoint 20. All other files are sound.
  using Fault = std::function<pset_status(NodeId node)>;

  // Plays until ranks start, a node gives way to a spare, or the job ends. Says which it was.
  std::string play(uint32_t size, const Fault& fault, bool has_spare = true) {
    world_ = world_.next();
    std::vector<Resumer> nodes;
    for (uint32_t rank = 0; rank < size; ++rank)
      nodes.emplace_back(Options(), Start{world_, size, {rank}});
    for (outcome_.clear(); outcome_.empty() && now_ < 1h; now_ += 100ms) {
      for (uint32_t rank = 0; rank < size && outcome_.empty(); ++rank) {
        const NodeId self(first_node_ + rank);
        Resumer& node = nodes[rank];
        const auto start = [&](const StartTask& asked) {
          node.finished(answer(asked.task, size, fault(self)));
        };
        const auto give_way = [&](const GiveWay& /*how*/) {
          has_spare ? void(outcome_ = fmt::format("node {} gives way", self.value))
                    : node.must_stay();
        };
        const auto submit = [&](Submit asked) {
          asked.note.node = self;
          log_.apply(asked.note, world_);
        };
        for (const Effect& effect : node.step({now_, self, "job", world_, true, false, log_})) {
          std::visit(Overloaded{start, give_way, submit,
                                [&](const StartRanks& ranks) {
                                  outcome_ = fmt::format("from {}", ranks.number.value_or(0));
                                },
                                [&](const EndJob& job) { outcome_ = job.end.reason; },
                                [](const auto& /*other*/) {}},
                     effect);
        }
      }
    }
    return outcome_;
  }

  static Result<Findings> answer(const Task& task, uint32_t size, pset_status fault) {
    const auto* read = std::get_if<Restore>(&task);
    const bool meets_fault = read != nullptr && read->checkpoint &&
                             read->checkpoint->number == 20 && read->ranks[0].rank == size - 1;
    if (meets_fault && fault != PSET_OK) return fail(fault, "a fault");
    return Findings{.list = {{"1.1.3-20-a", 20, size}, {"1.1.2-10-a", 10, size}}, .run = 2};
  }

  Duration now_{};
  Version world_;
  uint32_t first_node_ = 0;
  FlushState log_;
  std::string outcome_;
};

TEST_F(SecondLook, ANodeThatAloneFindsDamageIsToBlame) {
  EXPECT_EQ(play(3, [](NodeId node) { return node == NodeId(2) ? kDamaged : PSET_OK; }),
            "node 2 gives way");
}

TEST_F(SecondLook, DamageThatTwoNodesFindLeavesTheList) {
  EXPECT_EQ(play(3, [](NodeId) { return kDamaged; }), "from 10");
  EXPECT_EQ(log_.list.size(), 1);
}

TEST_F(SecondLook, ErrorsThatPassCostNothing) {
  EXPECT_EQ(play(3, [&](NodeId) { return now_ < 20s ? kUnreadable : PSET_OK; }), "from 20");
}

TEST_F(SecondLook, ErrorsThatLastPassACheckpointOverAndKeepIt) {
  EXPECT_EQ(play(3, [](NodeId) { return kUnreadable; }), "from 10");
  EXPECT_EQ(log_.list.size(), 2);
}

TEST_F(SecondLook, AServersFailoverEndsNoStartingJob) {
  EXPECT_EQ(play(
                3, [&](NodeId) { return now_ < 2min ? kOutage : PSET_OK; }, false),
            "from 20");
}

TEST_F(SecondLook, AWorldOfOneNodeAsksOneSpare) {
  const auto damage = [](NodeId) { return kDamaged; };
  EXPECT_EQ(play(1, damage), "node 0 gives way");
  first_node_ = 1;
  EXPECT_EQ(play(1, damage), "from 10");
}

TEST_F(SecondLook, AWorldOfOneNodeWithoutASpareTakesItsOwnWord) {
  EXPECT_EQ(play(
                1, [](NodeId) { return kDamaged; }, false),
            "from 10");
}

}  // namespace
}  // namespace pset::flush
