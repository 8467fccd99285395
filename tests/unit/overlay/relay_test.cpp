#include "overlay/relay.hpp"

#include <gtest/gtest.h>

#include <set>

#include "../agreement/fixtures.hpp"

namespace pset::test {
namespace {

// One founding daemon's relay, with the parts that it needs.
struct Relaying {
  Relaying(uint32_t seat, const EntryPointer& first) : log(disk.found(seat, first)) {}

  MemoryDisk disk;
  Log log;
  Outbox outbox;
  Voter voter{log, log.genesis().settings};
  Patience patience{log.genesis().settings};
  Tree tree{log.membership(), patience, outbox};
  Relay relay{log, patience, voter, tree, outbox};
};

TEST(Relay, ACandidateAsksItsUncommittedJoinersDirectly) {
  Relaying node(0, genesis(9, 2));
  node.log.append(entry(0, RosterChange{.added = {new_seat(9), new_seat(10), new_seat(11)}}));
  node.relay.start(kStart, {PreVote{node.log.end()}});

  std::set<Address> asked;
  for (const Send& send : node.outbox.take(kJob)) asked.insert(send.to);
  for (const uint32_t joiner : {9, 10, 11}) EXPECT_TRUE(asked.contains(address_of(joiner)));
}

TEST(Relay, ACandidateThatIsHandedAnArcOfItsOwnWaveServesIt) {
  Relaying node(0, genesis(5, 2));
  const auto wave =
      std::make_shared<const Wave>(node.relay.start(kStart, {PreVote{node.log.end()}}));
  ASSERT_EQ(node.outbox.take(kJob).size(), 1U);
  EXPECT_FALSE(node.relay.receive(kStart, address_of(1), Down{wave, {0, 16}}));
  EXPECT_FALSE(node.outbox.take(kJob).empty());
}

TEST(Relay, AReplyToAForgottenWaveShowsThatItsSenderIsAlive) {
  Relaying node(0, genesis(5));
  const NewWave beat{Beat{{Term(), node.log.end()}}};
  const WaveId first = node.relay.start(kStart, beat).id;
  for (int later = 0; later < 10; ++later) node.relay.start(kStart, beat);

  node.relay.receive(kStart, address_of(3),
                     Up{first, {.alive = seats({3, 4}), .yes = seats({3, 4})}});
  Tally all;
  node.relay.collect([&](const Wave&, const Tally& tally, const Tally&) { all.merge(tally); });
  EXPECT_EQ(all.alive, seats({0, 3}));
  EXPECT_EQ(all.yes, seats({0}));
}

TEST(Relay, AReplyToAForgottenWaveDoesNotShowThatItsSenderHasTheEnd) {
  Relaying node(0, genesis(5));
  node.relay.start(kStart,
                   {Beat{.log = {Term(), node.log.end()}, .bulletin = {.ended_by = Index(1)}}});
  node.relay.receive(kStart, address_of(3), Up{{Incarnation(77), 1}, {.alive = seats({3})}});
  Tally all;
  node.relay.collect([&](const Wave&, const Tally& tally, const Tally&) { all.merge(tally); });
  EXPECT_EQ(all.alive - all.ailing, seats({0}));
}

TEST(Relay, AWaveThatComesRoundAgainGoesToAnOrphanOnlyOnce) {
  constexpr size_t kMoreThanItRemembers = 20;
  Relaying node(0, genesis(3));
  node.relay.take_in(kStart, address_of(2));
  for (const size_t expected : {kMoreThanItRemembers, size_t{0}}) {
    for (uint64_t number = 1; number <= kMoreThanItRemembers; ++number) {
      const Wave beat{
          {Incarnation(77), number}, kJob, NodeId(1), {}, Beat{{Term(5), node.log.end()}}};
      node.relay.receive(kStart, address_of(2), Down{std::make_shared<const Wave>(beat)});
    }
    EXPECT_EQ(node.outbox.take(kJob).size(), expected);
  }
}

TEST(Relay, TellsOfMostOfItsArcsSyncsWithoutWaitingForTheRest) {
  Relaying node(1, genesis(16));
  const auto wave =
      std::make_shared<const Wave>(Wave{{first_incarnation_of(0), 1},
                                        kJob,
                                        NodeId(0),
                                        {},
                                        Append{{Term(1), node.log.end(), {entry(1)}}}});
  node.relay.receive(kStart, address_of(0), Down{wave, kWholeRing});
  ASSERT_EQ(node.outbox.take(kJob).size(), 14U);

  std::vector<uint32_t> reported;
  for (uint32_t seat = 2; seat < 16; ++seat) {
    node.relay.receive(kStart, address_of(seat), Up{wave->id, {.yes = seats({seat})}, true});
    node.relay.flush(kStart);
    for (const Send& send : node.outbox.take(kJob)) {
      reported.push_back(std::get<Up>(send.message.body).tally.yes.count());
    }
  }
  node.disk.sync(node.log);
  node.relay.flush(kStart);
  EXPECT_EQ(reported, std::vector<uint32_t>{10});
  EXPECT_TRUE(std::get<Up>(node.outbox.take(kJob).at(0).message.body).complete);
}

}  // namespace
}  // namespace pset::test
