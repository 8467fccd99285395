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
  tickets_.hold(kStart, address_of(5), {Incarnation(5), Ticket(1)});
  const Ask first = tickets_.cover().value();
  tickets_.hold(kStart, address_of(0), {Incarnation(1), Ticket(1)});
  const Ask second = tickets_.cover().value();

  EXPECT_EQ(tickets_.answer({first, Index(7)}), std::nullopt);
  EXPECT_EQ(outbox_.take(kJob).at(0).to, address_of(5));
  EXPECT_EQ(tickets_.answer({first, Index(7)}), std::nullopt);
  EXPECT_EQ(tickets_.answer({second, Index(8)}), Ticket(1));
}

TEST_F(TicketsTest, AnAnswerForAnEarlierIncarnationServesNothing) {
  tickets_.hold(kStart, address_of(0), {Incarnation(1), Ticket(1)});
  EXPECT_EQ(tickets_.answer({{Incarnation(2), tickets_.cover().value().ticket}, Index(7)}),
            std::nullopt);
}

}  // namespace
}  // namespace pset::test
