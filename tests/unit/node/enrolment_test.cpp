// One node, given its peers' messages by hand.
#include <gtest/gtest.h>

#include "../agreement/fixtures.hpp"
#include "node/node.hpp"

namespace pset::test {
namespace {

using namespace std::chrono_literals;

TEST(Enrolment, AnEmptiedDaemonThatObserversStillServeGoesOnAskingForASeat) {
  MemoryDisk disk;
  const Host self = new_seat(2).host;
  Node node({self, {new_seat(0).host, self}, Incarnation(9)}, {}, disk, kStart);
  const Segment log{
      Term(1), {}, {genesis(3), entry(1, RosterChange{.retired = {NodeId(2)}})}, Index(2)};
  const Beat beat{{Term(1), {Term(1), Index(2)}, {}, Index(2)}};
  node.receive(kStart, address_of(0), {kJob, Pulled{log}});

  // Every pull is answered, and every request for a seat is lost.
  Time last_request{};
  uint64_t beats = 0;
  for (Time now = kStart; now < kStart + 5s; now += 100ms) {
    const Wave wave{{first_incarnation_of(0), ++beats}, kJob, NodeId(0), {}, beat};
    node.receive(now, address_of(1), {kJob, Down{std::make_shared<const Wave>(wave)}});
    for (const Send& send : node.flush(now).sends) {
      if (std::holds_alternative<Pull>(send.message.body)) {
        node.receive(now, send.to, {kJob, Pulled{beat.log}});
      }
      const auto* upward = std::get_if<Upward>(&send.message.body);
      if (upward && !upward->roster.join.empty()) last_request = now;
    }
  }
  EXPECT_GT(last_request, kStart + 4s);
}

}  // namespace
}  // namespace pset::test
