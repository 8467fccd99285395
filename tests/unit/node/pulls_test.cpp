// What one node says in answer to pulls.
#include <gtest/gtest.h>

#include "../agreement/fixtures.hpp"
#include "node/node.hpp"

namespace pset::test {
namespace {

// A puller stops if a peer that is in touch contradicts its commits. But this peer's may be the
// lost ones, until its log has met the coordinator's.
TEST(Pulls, ALogSpeaksForNoCoordinatorThatItHasOnlyHeardOf) {
  MemoryDisk disk;
  Node node({new_seat(1).host, {new_seat(0).host}, first_incarnation_of(1)}, {}, disk, kStart);
  node.receive(kStart, address_of(0),
               {kJob, Pulled{{Term(1), {}, {genesis(3), entry(1)}, Index(2)}}});
  uint64_t waves = 0;
  const auto speaks_after = [&](Question question) {
    const Wave wave{{first_incarnation_of(0), ++waves}, kJob, NodeId(0), {}, std::move(question)};
    node.receive(kStart, address_of(0), {kJob, Down{std::make_shared<const Wave>(wave)}});
    node.receive(kStart, address_of(2), {kJob, Pull{Index(1), Index(1)}});
    std::optional<bool> speaks;
    for (const Send& send : node.flush(kStart).sends) {
      if (const auto* pulled = std::get_if<Pulled>(&send.message.body)) speaks = pulled->in_touch;
    }
    EXPECT_TRUE(node.in_touch(kStart));
    return speaks;
  };
  EXPECT_EQ(speaks_after(Beat{{Term(2), {Term(2), Index(3)}}}), false);
  EXPECT_EQ(speaks_after(Append{{Term(2), {Term(1), Index(2)}, {entry(2)}}}), true);
}

}  // namespace
}  // namespace pset::test
