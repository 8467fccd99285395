#include "cli/shortfall.hpp"

#include <gmock/gmock.h>

namespace pset::cli {
namespace {

TEST(Shortfall, NamesAJoinThatHoldsUpTheJob) {
  admin::Status status;
  status.roster.resize(status.roster_size = 3);
  status.roster[2].host.name = "gone";
  status.joining = true;
  status.answering = status.standing = status.readable = 2;
  for (const uint32_t seat : {2, 3}) status.awaited.set(NodeId(seat));
  const auto names_it = testing::HasSubstr("the new node: bring back node 2 (gone)");
  EXPECT_THAT(what_is_missing(status), names_it);
  // Started again, it is in no good standing.
  status.awaited.clear(NodeId(3));
  status.answering = status.readable = 3;
  EXPECT_THAT(what_is_missing(status), names_it);
  // The count of a recovery that has just ended may have a daemon that is now awaited.
  status.joining = false;
  EXPECT_THAT(what_is_missing(status), testing::Not(testing::HasSubstr("join")));
}

}  // namespace
}  // namespace pset::cli
