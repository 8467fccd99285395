#include "cli/shortfall.hpp"

#include <gmock/gmock.h>

namespace pset::cli {
namespace {

TEST(Shortfall, NamesAJoinThatHoldsUpTheJob) {
  admin::Status status;
  status.roster.resize(status.roster_size = 3);
  status.roster[2].host.name = "gone";
  status.answering = status.standing = status.readable = 2;
  for (const uint32_t seat : {2, 3}) status.awaited.set(NodeId(seat));
  EXPECT_THAT(what_is_missing(status),
              testing::EndsWith("the new node 3: start it again, or else node 2 (gone)"));
}

}  // namespace
}  // namespace pset::cli
