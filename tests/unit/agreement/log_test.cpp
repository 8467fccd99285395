#include "agreement/log.hpp"

#include <gtest/gtest.h>

#include "agreement/catch_up.hpp"
#include "fixtures.hpp"

namespace pset::test {
namespace {

using namespace std::chrono_literals;

constexpr size_t kLimit = 100'000;
constexpr size_t kEntryBytes = 10'000;

// A follower whose disk the test works by hand, and a peer whose disk is sound.
class FailingDisk : public testing::Test, private LogReader {
 protected:
  FailingDisk() {
    log_.append(first_);
    finish(take());
  }

  // The job commits so many entries, and both daemons apply them.
  void commit(int count) {
    for (; count > 0; --count) {
      auto next = std::make_shared<const Entry>(
          Entry{.term = Term(1), .batch = std::string(kEntryBytes, 'x')});
      const Segment segment{Term(1), log_.end(), {next}, log_.last().next()};
      for (Log* log : {&log_, &peer_}) {
        ASSERT_TRUE(log->accept(segment));
        log->applied_through(log->commit());
      }
      peer_disk_.sync(peer_);
    }
  }

  Write take() { return log_.take_write(now_).value(); }

  void finish(const Write& write) {
    ASSERT_LE(write.first.value, stored_.size() + 1);
    stored_.resize(write.first.value - 1);
    stored_.insert(stored_.end(), write.entries.begin(), write.entries.end());
    log_.write_finished();
  }

  void fail_write() {
    std::ignore = take();
    log_.write_failed(now_, Index(stored_.size()));
    now_ += 500ms;
  }

  // Until the vote is back. A disk that has lost entries must not pass for readable.
  void heal(bool lost = false) {
    CatchUp asker(log_, log_.genesis().settings, address_of(0), now_);
    CatchUp server(peer_, peer_.genesis().settings, address_of(1), now_);
    for (int steps = 0; log_.voteless(); ++steps) {
      ASSERT_LT(steps, 100);
      if (const auto pull = asker.take_pull(now_, true)) server.serve(now_, {}, pull->second);
      for (const auto& [to, pulled] : server.take_replies(now_)) asker.receive(now_, {}, pulled);
      const Write write = take();
      finish(write);
      EXPECT_EQ(write.readable, !lost || stored_.size() == log_.last().value);
    }
    ASSERT_EQ(stored_.size(), peer_.last().value);
    for (Index index(1); index <= peer_.last(); index = index.next()) {
      EXPECT_EQ(log_.read(index).value(), peer_.read(index).value());
    }
  }

  size_t entries_in_memory() {
    size_t count = 0;
    for (Index index = log_.last(); index > log_.durable() && log_.read(index); ++count) {
      index = index.previous();
    }
    return count;
  }

  Result<EntryPointer> read(Index index) override { return stored_.at(index.value - 1); }

  Time now_ = kStart;
  EntryPointer first_ = genesis(3);
  std::vector<EntryPointer> stored_;
  Log log_{Membership(address_of(0), first_incarnation_of(0), {}), {}, *this, kLimit};
  MemoryDisk peer_disk_;
  Log peer_ = peer_disk_.found(1, first_);
};

TEST_F(FailingDisk, CostsTheVoteUntilAWriteWorks) {
  commit(1);
  std::ignore = take();
  log_.write_failed(now_, Index(1));
  EXPECT_TRUE(log_.voteless());
  EXPECT_EQ(log_.durable(), Index(1));
  commit(2);
  EXPECT_EQ(log_.deadline(), now_ + 500ms);
  EXPECT_FALSE(log_.take_write(now_ + 499ms));
  EXPECT_FALSE(log_.take_last_write(now_));
  now_ += 500ms;
  heal();
}

TEST_F(FailingDisk, TheLogIsFollowedInBoundedMemoryAndRefilledFromAPeer) {
  commit(1);
  fail_write();
  commit(200);
  EXPECT_LE(entries_in_memory(), kLimit / kEntryBytes);
  EXPECT_EQ(log_.read(Index(2)).error().status, PSET_PENDING);
  EXPECT_FALSE(log_.failure());
  heal();
}

TEST_F(FailingDisk, NoEntryIsDroppedBeforeItIsApplied) {
  commit(1);
  fail_write();
  for (int count = 0; count < 20; ++count) {
    log_.append(std::make_shared<const Entry>(
        Entry{.term = Term(1), .batch = std::string(kEntryBytes, 'x')}));
    log_.applied_through(Index(2));
  }
  EXPECT_EQ(entries_in_memory(), 20);
}

TEST_F(FailingDisk, AWriteThatHangsBoundsMemoryToo) {
  commit(1);
  const Write hanging = take();
  commit(200);
  EXPECT_TRUE(log_.voteless());
  EXPECT_LE(entries_in_memory(), kLimit / kEntryBytes);
  finish(hanging);
  heal();
}

TEST_F(FailingDisk, ASlowWriteCostsTheVoteOnlyOnceTheJobHasGoneOnWithoutIt) {
  log_.append(entry(1));
  const Write slow = take();
  now_ += 1h;
  EXPECT_FALSE(log_.take_write(now_));
  EXPECT_FALSE(log_.voteless());

  log_.commit_through(Index(2));
  EXPECT_FALSE(log_.take_write(now_));
  now_ = log_.deadline();
  EXPECT_EQ(now_, kStart + 1h + log_.genesis().settings.process_timeout);
  EXPECT_FALSE(log_.take_write(now_));
  EXPECT_TRUE(log_.voteless());

  finish(slow);
  EXPECT_TRUE(log_.voteless());
  finish(take());
  EXPECT_FALSE(log_.voteless());
}

TEST_F(FailingDisk, ALostFileIsRefilledFromTheFirstEntry) {
  for (int count = 0; count < 100; ++count) {
    commit(1);
    finish(take());
  }
  stored_.clear();
  log_.write_failed(now_, Index());
  now_ += 500ms;
  heal(true);
}

TEST_F(FailingDisk, ARefillTakesNoEntryOfAnotherTerm) {
  commit(1);
  fail_write();
  commit(20);
  EXPECT_FALSE(log_.refill({Term(2), log_.position(Index(1)), {entry(2)}, Index(1)}));
  EXPECT_TRUE(log_.wants_refill());
}

}  // namespace
}  // namespace pset::test
