#include "overlay/relay.hpp"

#include <gtest/gtest.h>

#include <set>

#include "../agreement/fixtures.hpp"

namespace pset::test {
namespace {

TEST(Relay, ACandidateAsksItsUncommittedJoinersDirectly) {
  MemoryDisk disk;
  Log log = disk.found(0, genesis(9, 2));
  log.append(entry(0, RosterChange{.added = {new_seat(9), new_seat(10), new_seat(11)}}));
  Outbox outbox;
  Voter voter(log, 0);
  Tree tree(log, outbox);
  Relay(log, voter, tree, outbox).launch(kStart, {PreVote{log.end()}});

  std::set<Address> asked;
  for (const Send& send : outbox.take(kJob)) asked.insert(send.to);
  for (const uint32_t joiner : {9, 10, 11}) EXPECT_TRUE(asked.contains(address_of(joiner)));
}

TEST(Relay, TellsOfMostOfItsArcsSyncsWithoutWaitingForTheRest) {
  MemoryDisk disk;
  Log log = disk.found(1, genesis(16));
  Outbox outbox;
  Voter voter(log, 0);
  Tree tree(log, outbox);
  Relay relay(log, voter, tree, outbox);
  const auto wave = std::make_shared<const Wave>(Wave{
      {first_incarnation_of(0), 1}, kJob, NodeId(0), {}, Append{{Term(1), log.end(), {entry(1)}}}});
  relay.receive(kStart, address_of(0), Down{wave, kWholeRing});
  ASSERT_EQ(outbox.take(kJob).size(), 14U);

  std::vector<uint32_t> reported;
  for (uint32_t seat = 2; seat < 16; ++seat) {
    relay.receive(kStart, address_of(seat), Up{wave->id, {.yes = seats({seat})}, true});
    relay.flush(kStart);
    for (const Send& send : outbox.take(kJob)) {
      reported.push_back(std::get<Up>(send.message.body).tally.yes.count());
    }
  }
  disk.sync(log);
  relay.flush(kStart);
  EXPECT_EQ(reported, std::vector<uint32_t>{10});
  EXPECT_TRUE(std::get<Up>(outbox.take(kJob).at(0).message.body).complete);
}

}  // namespace
}  // namespace pset::test
