#include "agreement/voter.hpp"

#include <gtest/gtest.h>

#include "fixtures.hpp"

namespace pset::test {
namespace {

constexpr NodeId kSelf(1);
constexpr LogPosition kGenesis{Term(0), Index(1)};

Wave wave(Question question, uint64_t origin_incarnation = 1) {
  return {{Incarnation(origin_incarnation), 1}, kJob, NodeId(0), {}, std::move(question)};
}

Vote vote_in(uint64_t term, const Log& log) {
  return {Term(term), log.end(), log.membership().latest().digest()};
}

class VoterTest : public testing::Test {
 protected:
  // The answer once the disk has caught up.
  Tally answer(Log& log, const Wave& asked) {
    Voter voter(log, log.genesis().settings);
    voter.consider(kStart, asked);
    disk_.sync(log);
    return voter.consider(kStart, asked).tally;
  }

  MemoryDisk disk_;
  Log log_ = disk_.found(kSelf.value, genesis(3));
};

TEST_F(VoterTest, AcknowledgesAnEntryOnlyAfterItsSync) {
  Voter voter(log_, log_.genesis().settings);
  const Wave append = wave(Append{{Term(5), kGenesis, {entry(5)}}});
  const Reply early = voter.consider(kStart, append);
  EXPECT_FALSE(early.settled);
  EXPECT_TRUE(early.tally.yes.empty());
  disk_.sync(log_);
  EXPECT_EQ(voter.consider(kStart, append).tally.standing, seats({1}));
}

TEST_F(VoterTest, ARestartedDaemonGivesNoVoteInItsStoredTerm) {
  const Wave asked = wave(vote_in(5, log_));
  EXPECT_EQ(answer(log_, asked).yes, seats({1}));
  Log restarted = disk_.open(kSelf.value, Incarnation(9));
  EXPECT_EQ(answer(restarted, asked).no, seats({1}));
}

TEST_F(VoterTest, RefusesAnotherIncarnationOfTheCandidateInTheSameTerm) {
  Voter voter(log_, log_.genesis().settings);
  voter.consider(kStart, wave(vote_in(5, log_), 1));
  EXPECT_EQ(voter.consider(kStart, wave(vote_in(5, log_), 2)).tally.no, seats({1}));
}

TEST_F(VoterTest, VotesOnceInATermThatItHasHeardOfFromAThirdParty) {
  Voter voter(log_, log_.genesis().settings);
  log_.adopt(Term(5));
  disk_.sync(log_);
  EXPECT_EQ(voter.consider(kStart, wave(vote_in(4, log_), 1)).tally.no, seats({1}));
  EXPECT_EQ(voter.consider(kStart, wave(vote_in(5, log_), 1)).tally.yes, seats({1}));
  EXPECT_EQ(voter.consider(kStart, wave(vote_in(5, log_), 2)).tally.no, seats({1}));
}

TEST_F(VoterTest, ARestartedDaemonStandsOnlyOnceItsAdmissionIsCommitted) {
  Log log = disk_.open(kSelf.value, Incarnation(9));
  const auto admission = entry(5, RosterChange{.admitted = {{kSelf, Incarnation(9)}}});
  const Tally before = answer(log, wave(Append{{Term(5), kGenesis, {admission}}}));
  EXPECT_EQ(before.readable, seats({1}));
  EXPECT_TRUE(before.standing.empty());
  EXPECT_EQ(answer(log, wave(Beat{{Term(5), log.end(), {}, Index(2)}})).standing, seats({1}));
}

TEST_F(VoterTest, ARestartedDaemonIsAilingOnlyOnceItHasHadTimeToRepeatItsRequest) {
  Log log = disk_.open(kSelf.value, Incarnation(9));
  Voter voter(log, log.genesis().settings);
  const Wave beat = wave(Beat{{Term(5), log.end()}});
  using namespace std::chrono_literals;
  EXPECT_TRUE(voter.consider(kStart, beat).tally.ailing.empty());
  // The time without beats is an outage, in which it could ask for nothing.
  for (Time now = kStart + 2s; now < kStart + 3s; now += 100ms) {
    EXPECT_TRUE(voter.consider(now, beat).tally.ailing.empty());
  }
  EXPECT_EQ(voter.consider(kStart + 3s, beat).tally.ailing, seats({1}));
}

TEST_F(VoterTest, AnEarlyPreVoteNeedsAMissedBeatAndNoVoteUnderWay) {
  using namespace std::chrono_literals;
  Voter voter(log_, log_.genesis().settings);
  voter.heard_coordinator({NodeId(2), kStart, kStart});
  const Wave early = wave(PreVote{.last = log_.end(), .early = true});
  EXPECT_EQ(voter.consider(kStart + 90ms, early).tally.no, seats({1}));
  EXPECT_EQ(voter.consider(kStart + 120ms, early).tally.yes, seats({1}));
  voter.consider(kStart + 130ms, wave(vote_in(5, log_), 2));
  EXPECT_EQ(voter.consider(kStart + 140ms, early).tally.no, seats({1}));
}

TEST_F(VoterTest, AnEmptiedDiskStaysUnreadableAcrossRestartsUntilAdmitted) {
  MemoryDisk emptied;
  Log log = emptied.open(kSelf.value, Incarnation(9));
  ASSERT_TRUE(log.accept({Term(5), {}, {genesis(3), entry(5)}, Index(2)}));
  emptied.sync(log);
  EXPECT_FALSE(emptied.open(kSelf.value, Incarnation(10)).readable());
}

TEST_F(VoterTest, AnIncarnationThatTheCandidateHasReplacedHasNoStanding) {
  Vote asked = vote_in(5, log_);
  const Roster theirs = log_.membership().latest().changed({.admitted = {{kSelf, Incarnation(9)}}});
  asked.roster = theirs.digest();
  const Tally tally = answer(log_, wave(asked)).with_ballots(theirs);
  EXPECT_EQ(tally.yes, seats({1}));
  EXPECT_TRUE(tally.standing.empty());
}

TEST_F(VoterTest, KeepsItsStandingThoughItHasMissedAnotherSeatsAdmission) {
  Vote asked = vote_in(5, log_);
  const Roster theirs =
      log_.membership().latest().changed({.admitted = {{NodeId(2), Incarnation(9)}}});
  asked.roster = theirs.digest();
  EXPECT_EQ(answer(log_, wave(asked)).with_ballots(theirs).standing, seats({1}));
}

TEST_F(VoterTest, TakesOnlyCommittedEntriesFromAnOlderTerm) {
  log_.adopt(Term(9));
  ASSERT_TRUE(log_.accept({Term(5), kGenesis, {entry(5), entry(5)}, Index(2)}));
  EXPECT_EQ(log_.last(), Index(2));
}

TEST_F(VoterTest, ReplacesAConflictingTailOnDiskToo) {
  ASSERT_TRUE(log_.accept({Term(5), kGenesis, {entry(5), entry(5)}}));
  disk_.sync(log_);
  ASSERT_TRUE(log_.accept({Term(6), kGenesis, {entry(6)}}));
  EXPECT_EQ(log_.durable(), Index(1));
  disk_.sync(log_);
  EXPECT_EQ(disk_.open(kSelf.value, Incarnation(9)).end(), (LogPosition{Term(6), Index(2)}));
}

TEST_F(VoterTest, GivesUpWhenACoordinatorContradictsACommittedEntry) {
  ASSERT_TRUE(log_.accept({Term(5), kGenesis, {entry(5)}, Index(2)}));
  EXPECT_FALSE(log_.accept({Term(6), {Term(6), Index(2)}, {}, Index(2)}));
  EXPECT_TRUE(log_.failure());
  EXPECT_EQ(log_.end(), (LogPosition{Term(5), Index(2)}));
}

TEST_F(VoterTest, ASeatThatWasOverwrittenDoesNotVoteForItsNextHolder) {
  MemoryDisk disk;
  Log joiner = disk.open(3, first_incarnation_of(3));
  ASSERT_TRUE(
      joiner.accept({Term(5), {}, {genesis(3), entry(5, RosterChange{.added = {new_seat(3)}})}}));
  Vote asked = vote_in(7, joiner);
  asked.last.term = Term(6);
  const Roster theirs = joiner.membership().committed().changed({.added = {new_seat(4)}});
  asked.roster = theirs.digest();
  const Tally tally = Voter(joiner, joiner.genesis().settings).consider(kStart, wave(asked)).tally;
  EXPECT_TRUE(tally.with_ballots(theirs).alive.empty());
  EXPECT_EQ(tally.with_ballots(joiner.membership().latest()).alive, seats({3}));
}

// In the second case a late census has reached a daemon whose disk was emptied after the init.
TEST(Census, AStoredYesMakesALogReadableOnlyIfTheFirstEntryNamesIt) {
  for (const bool named : {true, false}) {
    MemoryDisk disk;
    Log log = disk.open(1, named ? first_incarnation_of(1) : Incarnation(8));
    Voter(log, log.genesis().settings).consider(kStart, wave(Census{kJob}));
    disk.sync(log);
    Log restarted = disk.open(1, Incarnation(9));
    restarted.append(genesis(3));
    EXPECT_EQ(restarted.readable(), named);
  }
}

TEST(Census, OneThatWaitsForTheDiskRenewsNoReservation) {
  MemoryDisk disk;
  Log log = disk.open(1, Incarnation(8));
  Voter voter(log, log.genesis().settings);
  EXPECT_FALSE(voter.consider(kStart, wave(Census{kJob})).settled);
  EXPECT_TRUE(voter.consider(kStart + Census::kReservation, wave(Census{kJob})).settled);
  EXPECT_FALSE(voter.reserved_for(kStart + Census::kReservation));
}

}  // namespace
}  // namespace pset::test
