#include "cli/node_names.hpp"

#include <gmock/gmock.h>

#include "base/address.hpp"
#include "cli/words.hpp"

namespace pset::cli {
namespace {

using testing::AllOf;
using testing::HasSubstr;

admin::Seat seat(std::string name, uint32_t last_octet, uint16_t port, bool retired = false) {
  return {{make_address(0x0a000000 + last_octet, port), std::move(name)}, retired};
}

// The seats' numbers, or else the refusal.
std::string meaning(const std::vector<admin::Seat>& roster, const std::string& word) {
  try {
    return ranges_of(find_nodes(roster, {word}));
  } catch (const Failure& failure) {
    EXPECT_EQ(failure.exit_code(), kExitBadInput);
    return failure.what();
  }
}

TEST(NodeNames, AHostGoesByItsNameWithOrWithoutDomainAndPortAndByItsAddress) {
  const std::vector roster{seat("nid001.site:7", 1, 7), seat("nid002", 2, 7),
                           seat("10.0.0.3", 3, 7)};
  for (const char* word : {"nid001", "nid001.site", "nid001.site:7", "10.0.0.1", "10.0.0.1:7"}) {
    EXPECT_EQ(meaning(roster, word), "0") << word;
  }
  EXPECT_EQ(meaning(roster, "nid[001-002]"), "0-1");
  EXPECT_EQ(meaning(roster, "nid002:7"), "1");
  EXPECT_EQ(meaning(roster, "nid002.site:7"), "1");
  EXPECT_EQ(meaning(roster, "nid001:7"), "0");
  EXPECT_THAT(meaning(roster, "nid001.elsewhere"), HasSubstr("no node named"));
  EXPECT_EQ(meaning(roster, "1-2"), "1-2");
  EXPECT_THAT(meaning(roster, "10"), HasSubstr("no node 10"));
  EXPECT_THAT(meaning(roster, "nid002:8"), HasSubstr("no node named"));
  EXPECT_THAT(meaning(roster, ""), HasSubstr("names no node"));
}

TEST(NodeNames, AHostWithTwoPresentSeatsIsRefused) {
  std::vector roster{seat("a:7", 1, 7), seat("a:8", 1, 8), seat("b", 2, 7), seat("b", 3, 7)};
  for (const char* word : {"a", "10.0.0.1"}) {
    EXPECT_THAT(meaning(roster, word),
                AllOf(HasSubstr("node 0 at 10.0.0.1:7"), HasSubstr("node 1 at 10.0.0.1:8")));
  }
  EXPECT_THAT(meaning(roster, "b"), HasSubstr("could mean node 2"));
  EXPECT_EQ(meaning(roster, "a:7"), "0");
  roster[1].retired = true;
  EXPECT_EQ(meaning(roster, "10.0.0.1"), "0");
}

TEST(NodeNames, AHostThatJoinedAgainMeansItsPresentSeatAndItsOldNumberIsRefused) {
  const std::vector roster{seat("a", 1, 7, true), seat("b", 2, 7, true), seat("c", 3, 7, true),
                           seat("a", 9, 7), seat("10.0.0.2", 2, 7)};
  EXPECT_EQ(meaning(roster, "a"), "3");
  EXPECT_THAT(meaning(roster, "0"), HasSubstr("joined again as node 3"));
  EXPECT_THAT(meaning(roster, "0-1"), HasSubstr("joined again as node 3"));
  EXPECT_EQ(meaning(roster, "2"), "2");
  EXPECT_EQ(meaning(roster, "c"), "2");
}

TEST(NodeNames, ARetiredHostIsNotTheOneThatHasItsAddressNow) {
  const std::vector roster{seat("a", 1, 7, true), seat("b", 1, 7)};
  EXPECT_EQ(meaning(roster, "a"), "0");
  EXPECT_EQ(meaning(roster, "10.0.0.1"), "1");
}

TEST(NodeNames, HostsWithoutAnAddressHaveNothingInCommon) {
  const std::vector<admin::Seat> roster{{{unknown_address(0), "a"}, true},
                                        {{unknown_address(1), "b"}, false}};
  EXPECT_EQ(meaning(roster, "a"), "0");
  EXPECT_EQ(meaning(roster, "0"), "0");
}

TEST(NodeNames, ANumberThatMayBeANameIsRefused) {
  const std::vector roster{seat("1.site", 1, 7), seat("nid001", 2, 7), seat("2.site", 3, 7),
                           seat("007.site", 4, 7)};
  EXPECT_THAT(meaning(roster, "1"), HasSubstr("both a number and the name of node 0"));
  EXPECT_EQ(meaning(roster, "2"), "2");
  EXPECT_EQ(meaning(roster, "007"), "3");
  for (const char* word : {"001", "00", "0-02"}) {
    EXPECT_THAT(meaning(roster, word), HasSubstr("leading zero")) << word;
  }
}

}  // namespace
}  // namespace pset::cli
