#include "keep/buddies.hpp"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "base/draws.hpp"

namespace pset::keep {
namespace {

// A world in which every node holds the last checkpoint of its own ranks and its guests.
class Nodes {
 public:
  void add(std::string rack, uint32_t ranks, uint32_t slots) {
    Holder& node = nodes_.emplace_back(Holder{std::move(rack), slots});
    for (; ranks > 0; --ranks) {
      append(node.ranks, owners_.size());
      owners_.push_back(nodes_.size() - 1);
    }
  }

  // A spare takes that node's ranks, and has nothing.
  void replace(uint32_t lost, std::string rack) {
    nodes_[lost].rack = std::move(rack);
    nodes_[lost].held = {};
    senders_ = {};
    for_each_number(nodes_[lost].ranks, [&](uint32_t rank) { senders_.insert(buddies_[rank]); });
  }

  // Returns the nodes that must make second copies.
  std::set<uint32_t> begin_world() {
    buddies_ = choose_buddies(nodes_, owners_.size());
    std::set<uint32_t> copiers;
    std::vector<Runs> held(nodes_.size());
    for (uint32_t rank = 0; rank < owners_.size(); ++rank) {
      if (!std::ranges::binary_search(expand(nodes_.at(buddies_[rank]).held), rank))
        copiers.insert(owners_[rank]);
      append(held[owners_[rank]], rank);
      append(held[buddies_[rank]], rank);
    }
    for (size_t node = 0; node < nodes_.size(); ++node) nodes_[node].held = held[node];
    senders_.insert(copiers.begin(), copiers.end());
    return copiers;
  }

  // The rules of the header, with the best that any choice could do worked out apart from it.
  void check() const {
    std::map<std::string, int64_t> excess;  // of a rack's ranks over the slots outside it
    std::vector<uint64_t> guests(nodes_.size());
    uint64_t slots = 0;
    for (const Holder& node : nodes_) slots += node.slots;
    int64_t beside_their_ranks = 0;
    for (uint32_t rank = 0; rank < owners_.size(); ++rank) {
      ASSERT_NE(buddies_[rank], owners_[rank]);
      ++guests[buddies_[rank]];
      beside_their_ranks += nodes_[buddies_[rank]].rack == nodes_[owners_[rank]].rack ? 1 : 0;
    }
    for (const Holder& node : nodes_) {
      if (length(node.ranks) > slots - node.slots) return;  // it overfills the others
      excess.try_emplace(node.rack, -static_cast<int64_t>(slots));
      excess[node.rack] += static_cast<int64_t>(length(node.ranks) + node.slots);
    }
    for (size_t node = 0; node < nodes_.size(); ++node) ASSERT_LE(guests[node], nodes_[node].slots);
    int64_t unavoidable = 0;
    for (const auto& [rack, ranks] : excess) unavoidable = std::max(unavoidable, ranks);
    ASSERT_EQ(beside_their_ranks, unavoidable);
  }

  [[nodiscard]] const std::vector<uint32_t>& buddies() const { return buddies_; }
  // Since the last loss: those that made second copies, and those that the spare fetched from.
  [[nodiscard]] const std::set<uint32_t>& senders() const { return senders_; }

 private:
  std::vector<Holder> nodes_;
  std::vector<uint32_t> owners_;
  std::vector<uint32_t> buddies_;
  std::set<uint32_t> senders_;
};

TEST(Buddies, ALostNodeMakesAtMostFourCopyAgain) {
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    SCOPED_TRACE(seed);
    Draws draws(seed);
    const uint32_t count = draws.between(2, seed % 20 == 0 ? 300 : 12);
    const uint32_t racks = draws.between(1, 6);
    const uint32_t slots = draws.between(1, 3);
    Nodes nodes;
    for (uint32_t node = 0; node < count; ++node)
      nodes.add(std::to_string(node * racks / count), slots, slots);
    nodes.begin_world();
    for (int loss = 0; loss < 30; ++loss) {
      nodes.replace(draws.below(count), std::to_string(draws.below(racks)));
      ASSERT_LE(nodes.begin_world().size(), 4);
      ASSERT_LE(nodes.senders().size(), 5);
      ASSERT_NO_FATAL_FAILURE(nodes.check());
      ASSERT_THAT(nodes.begin_world(), testing::IsEmpty()) << "after a restart with no loss";
    }
  }
}

TEST(Buddies, StayInPairsAt2520NodesWithSparesInTheLastRack) {
  Nodes nodes;
  for (uint32_t node = 0; node < 2520; ++node) nodes.add(fmt::format("{:02}", node / 40), 2, 2);
  nodes.begin_world();
  Draws draws(1);
  for (int loss = 0; loss < 200; ++loss) {
    nodes.replace(draws.below(2520), "62");
    nodes.begin_world();
    ASSERT_LE(nodes.senders().size(), 4);
    ASSERT_NO_FATAL_FAILURE(nodes.check());
  }
}

TEST(Buddies, OfDifferentSizesTakeNoMoreRanksThanTheyHaveSlots) {
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    SCOPED_TRACE(seed);
    Draws draws(seed);
    const uint32_t count = draws.between(2, 9);
    const uint32_t racks = draws.between(1, 4);
    Nodes nodes;
    for (uint32_t node = 0; node < count; ++node) {
      const uint32_t ranks = draws.between(1, draws.below(4) == 0 ? 32 : 6);
      nodes.add(std::to_string(draws.below(racks)), ranks, ranks + draws.below(2) * draws.below(4));
    }
    for (int world = 0; world < 10; ++world) {
      nodes.begin_world();
      ASSERT_NO_FATAL_FAILURE(nodes.check());
      nodes.replace(draws.below(count), std::to_string(draws.below(racks)));
    }
  }
}

TEST(Buddies, ShareANodeThatIsLargerThanAllOthersInProportion) {
  Nodes nodes;
  nodes.add("", 6, 6);
  nodes.add("", 1, 1);
  nodes.add("", 2, 2);
  nodes.begin_world();
  EXPECT_THAT(nodes.buddies(), testing::ElementsAre(1, 1, 2, 2, 2, 2, 0, 0, 0));
}

}  // namespace
}  // namespace pset::keep
