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

}  // namespace
}  // namespace pset::test
