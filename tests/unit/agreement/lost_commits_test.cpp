// Two histories of one job, of which the lost one has the higher term, as after a clock that was
// ahead.
#include <gtest/gtest.h>

#include "agreement/catch_up.hpp"
#include "agreement/election.hpp"
#include "agreement/voter.hpp"
#include "fixtures.hpp"

namespace pset::test {
namespace {

class LostCommits : public testing::Test {
 protected:
  static Log with_commit(MemoryDisk& disk, uint32_t seat, uint64_t term) {
    Log log = disk.found(seat, genesis(3));
    log.accept({Term(term), log.end(), {entry(term)}, Index(2)});
    disk.sync(log);
    return log;
  }

  // Whether the lost log goes on to a vote, when it asks that one.
  bool passes_pre_vote(Log& other) {
    const Patience patience(lost_.genesis().settings);
    Election election(lost_, patience, kStart);
    Questions questions;
    election.stand(kStart, questions);
    const Wave wave{{}, kJob, NodeId(0), kStart.time_since_epoch(), questions.at(0).question};
    Tally tally = Voter(lost_, patience.settings()).consider(kStart, wave).tally;
    tally.merge(Voter(other, patience.settings()).consider(kStart, wave).tally);
    std::ignore = election.count(kStart, {}, wave, tally, questions);
    return std::holds_alternative<Vote>(questions.back().question);
  }

  std::array<MemoryDisk, 3> disks_;
  Log lost_ = with_commit(disks_[0], 0, 9);
  Log sound_ = with_commit(disks_[1], 1, 5);
};

TEST_F(LostCommits, TheirHolderIsNotElectedByThoseWhoHaveCommittedOthers) {
  Log behind = disks_[2].found(2, genesis(3));
  EXPECT_TRUE(passes_pre_vote(behind));
  EXPECT_FALSE(passes_pre_vote(sound_));
}

TEST_F(LostCommits, OnlyAPeerWithACoordinatorMakesADaemonStop) {
  CatchUp catch_up(sound_, sound_.genesis().settings, address_of(1), kStart);
  Pulled pulled{{lost_.term(), lost_.end(), {entry(9)}, Index(3)}};
  catch_up.receive(kStart, address_of(0), pulled);
  EXPECT_FALSE(sound_.failure());
  pulled.in_touch = true;
  catch_up.receive(kStart, address_of(0), pulled);
  EXPECT_TRUE(sound_.failure());
}

}  // namespace
}  // namespace pset::test
