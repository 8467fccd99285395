#include "agreement/catch_up.hpp"

#include <gtest/gtest.h>

#include "fixtures.hpp"

namespace pset::test {
namespace {

constexpr uint32_t kSeats = 1000;

// How long a joiner takes to pull from a seat outside the first `dead` ones.
Duration time_to_reach_the_living(uint32_t joiner, uint32_t dead) {
  std::vector<Host> hosts;
  hosts.reserve(kSeats);
  for (uint32_t seat = 0; seat < kSeats; ++seat) hosts.push_back(new_seat(seat).host);
  MemoryDisk disk;
  Log log(Membership(address_of(joiner), first_incarnation_of(joiner), hosts), {}, disk);
  CatchUp catch_up(log, log.genesis().settings, address_of(joiner), kStart);
  while (true) {
    const Time now = catch_up.deadline();
    const auto pull = catch_up.take_pull(now, false);
    if (pull && pull->first >= address_of(dead)) return now - kStart;
  }
}

TEST(CatchUpTest, AJoinerIsNotHeldUpByARowOfDeadRacks) {
  for (uint32_t joiner = kSeats; joiner < kSeats + 100; ++joiner) {
    EXPECT_LE(time_to_reach_the_living(joiner, kSeats / 2 - 1), std::chrono::milliseconds(400));
  }
}

TEST(CatchUpTest, EveryContactHasItsTurn) {
  for (const uint32_t contacts : {3, 9}) {
    std::vector<Address> named;
    for (uint32_t number = 0; number < contacts; ++number) named.push_back(address_of(10 + number));
    MemoryDisk disk;
    Log log = disk.found(0, genesis(3));
    CatchUp catch_up(log, log.genesis().settings, address_of(0), kStart, named);
    for (uint32_t pulls = 0; pulls < 2 * contacts; ++pulls) {
      if (const auto pull = catch_up.take_pull(catch_up.deadline(), false))
        std::erase(named, pull->first);
    }
    EXPECT_TRUE(named.empty()) << contacts;
  }
}

// `pset wait` pulls like a daemon that is ahead, and answers no pull.
TEST(CatchUpTest, ASourceThatNeverAnswersDoesNotKeepThePeersFromBeingAsked) {
  MemoryDisk disk;
  Log log = disk.found(0, genesis(3));
  CatchUp catch_up(log, log.genesis().settings, address_of(0), kStart);
  std::map<Address, int> pulls;
  for (int round = 0; round < 10; ++round) {
    const Time now = kStart + round * std::chrono::milliseconds(150);
    catch_up.hurry(now, address_of(9));
    while (const auto pull = catch_up.take_pull(now, false)) ++pulls[pull->first];
  }
  EXPECT_EQ(pulls[address_of(9)], 10);
  EXPECT_GT(pulls[address_of(1)], 0);
  EXPECT_GT(pulls[address_of(2)], 0);
}

// A candidate whose log adds the joiner may need its vote.
TEST(CatchUpTest, AJoinerIsGivenAnUncommittedEntryByAPeerOfALaterTerm) {
  std::array<MemoryDisk, 2> disks;
  Log log = disks[0].found(0, genesis(3));
  log.accept({Term(1), log.end(), {entry(1, RosterChange{{new_seat(3)}})}, Index(1)});
  log.adopt(Term(2));
  Log joiner = disks[1].found(3, genesis(3));
  CatchUp server(log, log.genesis().settings, address_of(0), kStart);
  server.serve(kStart, address_of(3), {Index(1), Index(1), Term(), true});
  CatchUp(joiner, joiner.genesis().settings, address_of(3), kStart)
      .receive(kStart, address_of(0), server.take_replies(kStart).at(0).second);
  EXPECT_EQ(joiner.end(), log.end());
}

TEST(CatchUpTest, APullForTheArchiveDoesNotDisplaceOneForNews) {
  MemoryDisk disk;
  Log log = disk.found(0, genesis(3));
  CatchUp catch_up(log, log.genesis().settings, address_of(0), kStart);
  catch_up.serve(kStart, address_of(1), {});
  catch_up.serve(kStart, address_of(1), {.archive = log.end()});
  EXPECT_EQ(catch_up.take_replies(kStart).size(), 2);
}

}  // namespace
}  // namespace pset::test
