#include "node/upstream.hpp"

#include <gtest/gtest.h>

#include "../agreement/fixtures.hpp"

namespace pset::test {
namespace {

// A joiner asks once in each term, and its sponsor may be a coordinator that has yet to hear that
// it is deposed. A receipt from there would leave the joiner without a seat.
TEST(Upstream, APastCoordinatorTakesNoRequestOfALaterTerm) {
  MemoryDisk disk;
  const Log log = disk.found(0, genesis(3));
  const Patience patience(log.genesis().settings);
  const Directory directory;
  Outbox outbox;
  Tree tree(log.membership(), patience, outbox);
  Upstream upstream(log.membership(), patience, directory, tree, address_of(0), outbox);
  const Upward join{.roster = {.join = {{new_seat(3), 3}}}, .number = 1, .term = Term(2)};
  const auto taken_in = [&](uint64_t term) {
    upstream.follow(kStart, address_of(0), Term(term));
    upstream.receive(kStart, address_of(3), join);
    return upstream.flush(kStart, 0).size();
  };
  EXPECT_EQ(taken_in(1), 0U);
  EXPECT_EQ(taken_in(2), 1U);
}

}  // namespace
}  // namespace pset::test
