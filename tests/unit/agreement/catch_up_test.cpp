#include "agreement/catch_up.hpp"

#include <gtest/gtest.h>

#include "fixtures.hpp"

namespace pset::test {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kSeats = 1000;

Log empty_log(uint32_t self, MemoryDisk& disk) {
  std::vector<Host> hosts;
  hosts.reserve(kSeats);
  for (uint32_t seat = 0; seat < kSeats; ++seat) hosts.push_back(new_seat(seat).host);
  return {Membership(address_of(self), first_incarnation_of(self), hosts), {}, disk};
}

// How long a joiner takes to pull from a seat outside the first `dead` ones.
Duration time_to_reach_the_living(uint32_t joiner, uint32_t dead) {
  MemoryDisk disk;
  Log log = empty_log(joiner, disk);
  CatchUp catch_up(log, log.genesis().settings, address_of(joiner), kStart);
  while (true) {
    const Time now = catch_up.deadline();
    const auto pull = catch_up.take_pull(now, false);
    if (pull && pull->first >= address_of(dead)) return now - kStart;
  }
}

TEST(CatchUpTest, ALargeJobsEmptyDaemonPullsSeldomUntilAWaveComes) {
  MemoryDisk disk;
  Log log = empty_log(7, disk);
  CatchUp catch_up(log, log.genesis().settings, address_of(7), kStart);
  ASSERT_TRUE(catch_up.take_pull(kStart, false));
  EXPECT_GE(catch_up.deadline(), kStart + 600ms);
  catch_up.want(kStart + 1ms, address_of(3), Index(1), Index(1));
  EXPECT_EQ(catch_up.take_pull(kStart + 1ms, false).value().first, address_of(3));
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

// It can't stand, and its refusal bars every worse log.
TEST(CatchUpTest, ADaemonWithoutAVoteHandsOverAllOfALongUncommittedEnd) {
  std::array<MemoryDisk, 2> disks;
  Log holder = disks[0].found(0, genesis(3));
  const auto long_entry =
      std::make_shared<const Entry>(Entry{.term = Term(1), .batch = std::string(300'000, 'x')});
  holder.accept({Term(2), holder.end(), {long_entry, entry(2)}, Index(1)});
  holder.adopt(Term(3));
  holder.write_failed(kStart, holder.durable());
  Log log = disks[1].found(1, genesis(3));
  log.adopt(Term(3));
  CatchUp server(holder, holder.genesis().settings, address_of(0), kStart);
  server.serve(kStart, address_of(1), {log.matched(), log.commit(), log.term()});
  CatchUp(log, log.genesis().settings, address_of(1), kStart)
      .receive(kStart, address_of(0), server.take_replies(kStart + 1s).at(0).second);
  EXPECT_EQ(log.end(), holder.end());
}

class Laggard : public testing::Test {
 protected:
  Laggard() { log_.adopt(Term(1)); }

  static Segment segment_of(uint64_t index) {
    return {Term(1), {Term(index == 2 ? 0 : 1), Index(index - 1)}, {entry(1)}, Index(1)};
  }
  void push(Time now, uint64_t index) {
    const Index before = log_.matched();
    log_.accept(segment_of(index));
    catch_up_.pushed(now, segment_of(index), before);
  }
  void beat(Time now, uint64_t last) { catch_up_.want(now, address_of(1), Index(last), Index(1)); }

  MemoryDisk disk_;
  Log log_ = disk_.found(0, genesis(3));
  CatchUp catch_up_{log_, log_.genesis().settings, address_of(0), kStart};
};

TEST_F(Laggard, PullsNothingWhileWavesGainOnTheLog) {
  Time now = kStart;
  for (uint64_t step = 0; step < 40; ++step) {
    now += 100ms;
    beat(now, 50 + step / 2);
    push(now, 2 + step);
    EXPECT_FALSE(catch_up_.take_pull(now, true)) << step;
  }
  EXPECT_TRUE(catch_up_.take_pull(now + 200ms, true));
}

TEST_F(Laggard, PullsWithinASecondIfWavesFallFurtherBehind) {
  bool pulled = false;
  for (int step = 0; step < 10; ++step) {
    const Time now = kStart + step * 100ms;
    beat(now, 50 + 2 * step);
    push(now, 2 + step);
    pulled |= catch_up_.take_pull(now, true).has_value();
  }
  EXPECT_TRUE(pulled);
}

TEST_F(Laggard, IsDoneWithAPeerOnceWavesHaveBroughtTheRest) {
  beat(kStart, 3);
  catch_up_.receive(kStart, address_of(1), {.log = segment_of(2), .more = true});
  push(kStart, 3);
  EXPECT_FALSE(catch_up_.is_fetching(kStart));
}

TEST_F(Laggard, NeedsToPullOnlyTheGap) {
  for (uint64_t index = 3; index <= 20; ++index) push(kStart, index);
  catch_up_.receive(kStart, address_of(1), {segment_of(2)});
  EXPECT_EQ(log_.matched(), Index(20));
}

class Puller : public Laggard {
 protected:
  // It lacks committed entries, and has asked two peers.
  Puller() {
    catch_up_.want(kStart, address_of(1), Index(9), Index(9));
    EXPECT_EQ(catch_up_.take_pull(kStart, true).value().first, address_of(1));
    EXPECT_EQ(catch_up_.pulls_from(kStart), Index());
    catch_up_.suggest(address_of(2));
    EXPECT_EQ(catch_up_.take_pull(now_, true).value().first, address_of(2));
  }

  Time now_ = kStart + 200ms;
};

TEST_F(Puller, WantsNoEntriesInWavesUntilItHasWhatIsCommitted) {
  for (uint64_t index = 2; index <= 9; ++index) {
    EXPECT_EQ(catch_up_.pulls_from(now_), Index(index));
    catch_up_.receive(now_, address_of(2), {segment_of(index)});
  }
  EXPECT_EQ(catch_up_.pulls_from(now_), Index());
}

TEST_F(Puller, PullsAgainOnlyAfterTheLastPullsAnswer) {
  catch_up_.receive(now_, address_of(1), {segment_of(2)});
  EXPECT_FALSE(catch_up_.take_pull(now_, true));
  catch_up_.receive(now_, address_of(2), {segment_of(3)});
  EXPECT_TRUE(catch_up_.take_pull(now_, true));
}

TEST_F(Puller, RepeatsNoPullWhileItsLinkIsBusy) {
  catch_up_.arriving(now_, address_of(1), {Topic::Kind::kRefill, 0});
  EXPECT_FALSE(catch_up_.take_pull(now_ + 700ms, true));
  EXPECT_TRUE(catch_up_.take_pull(now_ + 800ms, true));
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
