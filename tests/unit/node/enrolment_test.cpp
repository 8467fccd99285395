// One node, given its peers' messages by hand.
#include <gtest/gtest.h>

#include "../agreement/fixtures.hpp"
#include "node/node.hpp"

namespace pset::test {
namespace {

using namespace std::chrono_literals;

struct Fate {
  Time last_request{};  // for a seat
  std::optional<Error> stop;
};

// Five seconds of an emptied daemon at the address of seat 2, which is retired. Observers still
// serve it, every pull is answered, and every request for a seat is lost.
Fate fate_of(NodeConfig config, bool quorum = true,
             const RosterChange& change = {.retired = {NodeId(2)}}) {
  MemoryDisk disk;
  config.incarnation = Incarnation(9);
  Node node(std::move(config), {}, disk, kStart);
  auto recorded = std::make_shared<const Entry>(Entry{.term = Term(1), .committed = Index(2)});
  const Segment log{Term(1), {}, {genesis(3), entry(1, change), recorded}, Index(3)};
  const Beat beat{{Term(1), {Term(1), Index(3)}, {}, Index(3)}};
  node.receive(kStart, address_of(0), {kJob, Pulled{log}});

  Fate fate;
  uint64_t beats = 0;
  for (Time now = kStart; now < kStart + 5s && !fate.stop; now += 100ms) {
    const Wave wave{{first_incarnation_of(0), ++beats}, kJob, NodeId(0), {}, beat};
    node.receive(now, address_of(1), {kJob, Down{std::make_shared<const Wave>(wave)}});
    const Effects effects = node.flush(now);
    for (const Send& send : effects.sends) {
      if (std::holds_alternative<Pull>(send.message.body)) {
        node.receive(now, send.to, {kJob, Pulled{beat.log}});
      }
      const auto* upward = std::get_if<Upward>(&send.message.body);
      if (upward && !upward->roster.join.empty()) fate.last_request = now;
      if (upward && upward->ask && quorum)
        node.receive(now, send.to, {kJob, AskAnswer{*upward->ask, Index(3)}});
    }
    if (effects.write) node.write_finished(now);
    fate.stop = effects.stop;
  }
  return fate;
}

TEST(Enrolment, AnEmptiedDaemonThatObserversStillServeGoesOnAskingForASeat) {
  const Host self = new_seat(2).host;
  const Fate fate = fate_of({.self = self, .hosts = {new_seat(0).host, self}, .reinstate = true});
  EXPECT_GT(fate.last_request, kStart + 4s);
}

TEST(Enrolment, ARetiredHostStaysOutWithAnEmptyDisk) {
  const Host self = new_seat(2).host;
  for (const bool listed : {true, false}) {
    const Fate fate = fate_of({self, {new_seat(0).host, listed ? self : new_seat(1).host}});
    EXPECT_EQ(fate.last_request, Time());
    EXPECT_EQ(fate.stop.value_or(Error()).status, PSET_EVICTED);
  }
}

TEST(Enrolment, ARetiredHostStaysOutAtAnotherAddress) {
  const Fate fate = fate_of({{address_of(7), new_seat(2).host.name}, {new_seat(0).host}});
  EXPECT_EQ(fate.last_request, Time());
  EXPECT_EQ(fate.stop.value_or(Error()).status, PSET_EVICTED);
}

TEST(Enrolment, ARetiredHostStaysOutUnderAnotherSpelling) {
  const auto stays_out = [](const char* retired, const char* comer) {
    const RosterChange change{.added = {{{address_of(7), retired}, Incarnation(7)}},
                              .retired = {NodeId(3)}};
    return fate_of({{address_of(8), comer}, {new_seat(0).host}}, true, change).stop.has_value();
  };
  EXPECT_TRUE(stays_out("nid4", "NID4"));
  EXPECT_TRUE(stays_out("nid4", "nid4.site"));
  EXPECT_TRUE(stays_out("nid4.site:7000", "nid4:7000"));
  EXPECT_FALSE(stays_out("nid4.east", "nid4.west"));
  EXPECT_FALSE(stays_out("nid4:7000", "nid4:7001"));
  EXPECT_FALSE(stays_out("10", "10.0.0.4"));
}

TEST(Enrolment, ARetiredHostStaysOutAtTheAddressOfASeatThatHasExpired) {
  const Host first = new_seat(2).host;
  const RosterChange moved{.added = {{{address_of(7), first.name}, Incarnation(7)}},
                           .retired = {NodeId(3)},
                           .expired = seats({2})};
  const Fate fate = fate_of({first, {new_seat(0).host}}, true, moved);
  EXPECT_EQ(fate.last_request, Time());
  EXPECT_EQ(fate.stop.value_or(Error()).status, PSET_EVICTED);
}

TEST(Enrolment, AnEmptiedDaemonDoesNotGoOnTheWordOfALogThatMayBeOld) {
  EXPECT_FALSE(fate_of({new_seat(2).host, {new_seat(0).host}}, false).stop);
}

TEST(Enrolment, AnotherHostJoinsAtARetiredOnesAddress) {
  const Fate fate = fate_of({{address_of(2), "another"}, {new_seat(0).host}});
  EXPECT_GT(fate.last_request, kStart + 4s);
}

}  // namespace
}  // namespace pset::test
