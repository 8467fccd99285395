#include "overlay/tickets.hpp"

#include <gtest/gtest.h>

#include "../agreement/fixtures.hpp"

namespace pset::test {
namespace {

class TicketsTest : public testing::Test {
 protected:
  Outbox outbox_;
  Tickets tickets_{address_of(0), Incarnation(1), outbox_};
};

TEST_F(TicketsTest, AnAnswerServesOnlyAsksFromBeforeItsTicket) {
  tickets_.add(kStart, address_of(5), {Incarnation(5), Ticket(1)});
  const Ask first = tickets_.cover(kStart).value();
  tickets_.add(kStart, address_of(0), {Incarnation(1), Ticket(1)});
  const Ask second = tickets_.cover(kStart).value();

  EXPECT_EQ(tickets_.answer({first, Index(7)}), std::nullopt);
  EXPECT_EQ(outbox_.take(kJob).at(0).to, address_of(5));
  EXPECT_EQ(tickets_.answer({first, Index(7)}), std::nullopt);
  EXPECT_EQ(tickets_.answer({second, Index(8)}), Ticket(1));
}

TEST_F(TicketsTest, AnAnswerForAnEarlierIncarnationServesNothing) {
  tickets_.add(kStart, address_of(0), {Incarnation(1), Ticket(1)});
  EXPECT_EQ(tickets_.answer({{Incarnation(2), tickets_.cover(kStart).value().ticket}, Index(7)}),
            std::nullopt);
}

TEST_F(TicketsTest, AsksGatherForLongerWhileNoAnswerComes) {
  using std::chrono::milliseconds;
  std::vector<Ask> covers;
  for (uint64_t ms = 0; ms < 1000; ++ms) {
    const Time now = kStart + milliseconds(ms);
    tickets_.add(now, address_of(5), {Incarnation(5), Ticket(ms + 1)});
    if (now >= tickets_.cover_at()) covers.push_back(tickets_.cover(now).value());
    if (ms == 50) {
      EXPECT_EQ(covers.size(), 51U);
    }
    EXPECT_TRUE(tickets_.cover_at() == kNever || tickets_.cover_at() <= now + milliseconds(100));
  }
  EXPECT_LT(covers.size(), 80U);
  tickets_.answer({covers.back(), Index(7)});
  EXPECT_LE(tickets_.cover_at(), kStart + milliseconds(1000));
}

class RepeatedAsksTest : public TicketsTest {
 protected:
  void ask(uint32_t seat, bool last = true) {
    tickets_.add(kStart, address_of(seat), {Incarnation(seat), Ticket(1), last});
  }
  void SetUp() override {
    for (const uint32_t seat : {0, 5, 6}) ask(seat, false);
    const Ask first = tickets_.cover(kStart).value();
    ASSERT_FALSE(first.last);
    tickets_.answer({first, Index(7)});
  }
};

TEST_F(RepeatedAsksTest, AreAllInWhenTheSameDaemonsHaveSaidTheirLast) {
  ask(0, false);
  ask(5);
  EXPECT_FALSE(tickets_.cover(kStart).value().last);
  ask(6, false);
  EXPECT_FALSE(tickets_.cover(kStart).value().last);
  ask(6);
  EXPECT_TRUE(tickets_.cover(kStart).value().last);
}

TEST_F(RepeatedAsksTest, AreNotAllInOnceANewcomerHasAsked) {
  for (const uint32_t seat : {0, 5, 6, 7}) ask(seat);
  EXPECT_FALSE(tickets_.all_in());
}

}  // namespace
}  // namespace pset::test
