#include "cli/history/remote_log.hpp"

#include "launch/peer_watch.hpp"
#include "support/loop.hpp"
#include "support/results.hpp"
#include "support/scratch.hpp"

namespace pset::cli {
namespace {

constexpr JobId kJob{7};

// The only other daemon of a job, whose last entry is a change of the roster.
class RemoteLogs : public testing::Test, private Transport::Receiver {
 protected:
  RemoteLogs() {
    note_.key_file = scratch_.path() / "key";
    must(load_or_create_key(note_.key_file));
    Identity self = must(launch::identity_in(note_));
    self.address = test_address(2);
    transport_ = must(Transport::open(loop_.get(), self, *this, counters_));
  }

  bool is_new_roster(const RosterChange& change) {
    entry_ = std::make_shared<Entry>(Entry{.term = Term(1),
                                           .roster = std::make_shared<RosterChange>(change),
                                           .batch = encode(Batch{})});
    const Index before = std::exchange(last_, last_.next());
    RemoteLog log(note_, kJob, {test_address(1), test_address(2)}, before);
    loop_.run_until([&] {
      std::ignore = log.watch(std::chrono::milliseconds(1));
      transport_->flush(current_time());
      return known_ == last_;
    });
    return log.has_new_roster();
  }

 private:
  void on_message(Time now, Address from, std::string_view body) override {
    known_ = std::max(known_, std::get<Pull>(must(decode<Message>(body)).body).after);
    const Segment log{Term(1), {Term(1), last_.previous()}, {entry_}, last_};
    transport_->send(now, from, encode(Message{kJob, Pulled{log}}));
  }
  void on_link_lost(Time /*now*/, Address /*peer*/) override {}
  void on_bad_input(Address /*from*/, const Error& error) override { FAIL() << error.message; }

  Scratch scratch_;
  JobNote note_{.address = test_address(1)};
  TestLoop loop_;
  TransportCounters counters_;
  std::unique_ptr<Transport> transport_;
  EntryPointer entry_;
  Index last_{1};
  Index known_;  // to the one who pulls
};

Bitmap only(NodeId node) {
  Bitmap nodes;
  nodes.set(node);
  return nodes;
}

TEST_F(RemoteLogs, ARosterIsNewIfAVoterHasComeOrGone) {
  EXPECT_TRUE(is_new_roster({.added = {{{test_address(3)}}}}));
  EXPECT_TRUE(is_new_roster({.retired = {NodeId(0)}}));
  EXPECT_TRUE(is_new_roster({.expired = only(NodeId(0))}));
}

TEST_F(RemoteLogs, ItIsNotForAnEntryThatLeavesTheSameVoters) {
  EXPECT_FALSE(is_new_roster({.added = {{{test_address(1)}}, {{test_address(2)}}}}));
  EXPECT_FALSE(is_new_roster({.admitted = {{NodeId(1), Incarnation(2)}}}));
  EXPECT_FALSE(is_new_roster({.absent = only(NodeId(0))}));
  EXPECT_FALSE(is_new_roster({.returned = only(NodeId(0))}));
}

}  // namespace
}  // namespace pset::cli
