#include "node/keepalive.hpp"

#include <gmock/gmock.h>

#include "../agreement/fixtures.hpp"

namespace pset::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class KeepaliveTest : public testing::Test {
 protected:
  KeepaliveTest() { keepalive_.beat(kStart, address_of(8), NodeId(0)); }
  std::vector<Address> next_pings() { return keepalive_.take_pings(keepalive_.deadline(), {}); }
  bool has_calls_left() const { return !keepalive_.has_nobody_to_call(keepalive_.deadline()); }

  MemoryDisk disk_;
  Log log_ = disk_.found(3, genesis(40));
  Patience patience_{log_.genesis().settings};
  Keepalive keepalive_{log_.membership(), patience_};
};

TEST_F(KeepaliveTest, CallsItsObserversIfItsParentIsSilentOrHasBeats) {
  EXPECT_THAT(next_pings(), ElementsAre(address_of(8)));
  EXPECT_THAT(next_pings(), SizeIs(6));
  EXPECT_THAT(next_pings(), ElementsAre(address_of(8)));
  keepalive_.pong(address_of(8), true);
  EXPECT_THAT(next_pings(), SizeIs(6));
}

TEST_F(KeepaliveTest, CallsLaterAfterSlowBeatsOnlyIfNoneWasPrompt) {
  using namespace std::chrono_literals;
  const Time usual = keepalive_.deadline();
  Patience coordinators(log_.genesis().settings);
  const auto calls_at = [&](Duration beat_time) {
    coordinators.note_reply(beat_time);
    patience_.adopt(coordinators.seen());
    keepalive_.beat(kStart, address_of(8), NodeId(0));
    return keepalive_.deadline();
  };
  EXPECT_EQ(calls_at(400ms), usual + 400ms);
  EXPECT_EQ(calls_at(1ms), usual);
}

TEST_F(KeepaliveTest, ItsLastCallsGoToTheCoordinatorToo) {
  std::vector<Address> pings;
  while (has_calls_left()) pings = next_pings();
  EXPECT_THAT(pings, testing::Contains(address_of(0)));
  EXPECT_TRUE(keepalive_.asks_for_beats(address_of(0)));
}

TEST_F(KeepaliveTest, SparesTheCoordinatorWhileItsParentsKernelAnswers) {
  while (has_calls_left()) {
    for (const Address peer : next_pings()) {
      EXPECT_NE(peer, address_of(0));
      if (keepalive_.wants_probe(peer)) keepalive_.accepted(peer);
    }
  }
}

TEST_F(KeepaliveTest, CallsNobodyWhileItsParentHasNoBeatsEither) {
  while (has_calls_left()) {
    EXPECT_THAT(next_pings(), ElementsAre(address_of(8)));
    keepalive_.pong(address_of(8), false);
    EXPECT_THAT(next_pings(), IsEmpty());
  }
}

TEST_F(KeepaliveTest, KeepsAskingOnlyItsParentOnceItsCallsAreUsedUp) {
  while (has_calls_left()) next_pings();
  for (int turn = 0; turn < 100; ++turn) {
    ASSERT_NE(keepalive_.deadline(), kNever);
    ASSERT_THAT(next_pings(), ElementsAre(address_of(8)));
    EXPECT_FALSE(keepalive_.wants_probe(address_of(8)));
  }
}

}  // namespace
}  // namespace pset::test
