#include "node/call_out.hpp"

#include <gmock/gmock.h>

#include "../agreement/fixtures.hpp"

namespace pset::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class CallOutTest : public testing::Test {
 protected:
  CallOutTest() { call_out_.beat(kStart, address_of(8), NodeId(0)); }
  std::vector<Address> next_pings() { return call_out_.take_pings(call_out_.deadline(), {}); }

  MemoryDisk disk_;
  Log log_ = disk_.found(3, genesis(40));
  Patience patience_{log_.genesis().settings};
  CallOut call_out_{log_.membership(), patience_};
};

TEST_F(CallOutTest, CallsItsObserversIfItsParentIsSilentOrHasBeats) {
  EXPECT_THAT(next_pings(), ElementsAre(address_of(8)));
  EXPECT_THAT(next_pings(), SizeIs(6));
  EXPECT_THAT(next_pings(), ElementsAre(address_of(8)));
  call_out_.pong(address_of(8), true);
  EXPECT_THAT(next_pings(), SizeIs(6));
}

TEST_F(CallOutTest, CallsLaterAfterSlowBeatsOnlyIfNoneWasPrompt) {
  using namespace std::chrono_literals;
  const Time usual = call_out_.deadline();
  Patience coordinators(log_.genesis().settings);
  const auto calls_at = [&](Duration beat_time) {
    coordinators.note_reply(beat_time);
    patience_.adopt(coordinators.seen());
    call_out_.beat(kStart, address_of(8), NodeId(0));
    return call_out_.deadline();
  };
  EXPECT_EQ(calls_at(400ms), usual + 400ms);
  EXPECT_EQ(calls_at(1ms), usual);
}

TEST_F(CallOutTest, ItsLastCallsGoToTheCoordinatorToo) {
  std::vector<Address> pings;
  while (call_out_.deadline() != kNever) pings = next_pings();
  EXPECT_THAT(pings, testing::Contains(address_of(0)));
  EXPECT_TRUE(call_out_.asks_for_beats(address_of(0)));
}

TEST_F(CallOutTest, SparesTheCoordinatorWhileItsParentsKernelAnswers) {
  while (call_out_.deadline() != kNever) {
    for (const Address peer : next_pings()) {
      EXPECT_NE(peer, address_of(0));
      if (call_out_.wants_probe(peer)) call_out_.accepted(peer);
    }
  }
}

TEST_F(CallOutTest, CallsNobodyWhileItsParentHasNoBeatsEither) {
  while (call_out_.deadline() != kNever) {
    EXPECT_THAT(next_pings(), ElementsAre(address_of(8)));
    call_out_.pong(address_of(8), false);
    EXPECT_THAT(next_pings(), IsEmpty());
  }
}

}  // namespace
}  // namespace pset::test
