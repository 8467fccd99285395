#include "cli/words.hpp"

#include <gmock/gmock.h>

#include "cli/history/page.hpp"
#include "cli/output.hpp"

namespace pset::cli {
namespace {

using namespace std::chrono_literals;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;

TEST(Words, SuggestsOnlyALikelyName) {
  const std::vector<std::string> known{"atmosphere", "ocean"};
  EXPECT_THAT(unknown_name("set", "OCAEN", known).what(), EndsWith("did you mean \"ocean\"?"));
  EXPECT_THAT(unknown_name("set", "atm", known).what(), EndsWith("\"atmosphere\"?"));
  EXPECT_THAT(unknown_name("set", "land", known).what(), Not(HasSubstr("did you mean")));
  EXPECT_THAT(unknown_name("set", "land", {}).what(), Not(HasSubstr("did you mean")));
}

TEST(Words, RefusesVersionsThatCannotExist) {
  for (const char* text : {"a@0", "a@", "a@-1", "a@1@2", "a@18446744073709551616", "@1"}) {
    EXPECT_THROW(std::ignore = parse_set_name(text), Failure) << text;
  }
  EXPECT_EQ(parse_set_name("a@18446744073709551615").version, Version(UINT64_MAX));
}

TEST(Words, AbridgesRangesOnlyAtAComma) {
  std::string ranges = "100-199";
  for (int more = 0; more < 20; ++more) ranges += ",100-199";
  EXPECT_THAT(abridged(ranges), EndsWith(",100-199,..."));
  EXPECT_EQ(abridged("1-4"), "1-4");
}

TEST(Words, NamesOneInTheSingular) {
  EXPECT_EQ(named("node", "5"), "node 5");
  EXPECT_EQ(named("node", "2549"), "node 2549");
  EXPECT_EQ(named("node", "5-6"), "nodes 5-6");
  EXPECT_EQ(named("rank", "0-8:2"), "ranks 0-8:2");
  EXPECT_EQ(named("process", "5,9"), "processes 5,9");
}

TEST(Words, WritesTimesInUtc) {
  EXPECT_EQ(format_time(86'400s + 61s + 7999us), "1970-01-02T00:01:01.007Z");
  EXPECT_EQ(rough_duration(41'234us), "41.2ms");
  EXPECT_EQ(rough_duration(999'900us), "1s");
  EXPECT_EQ(rough_duration(2h + 5min + 3s), "2h 5m");
}

TEST(Output, UsersTextStaysText) {
  EXPECT_EQ(printable("a\n\x1b[2J"), "a\\x0a\\x1b[2J");
  EXPECT_EQ(escape_html("<a b=\"c\">&'"), "&#60;a b=&#34;c&#34;&#62;&#38;&#39;");
}

TEST(Output, TablesAlignAndMarkEmptyCells) {
  const Json rows{{{"name", "ocean"}, {"n", 1}}, {{"name", ""}, {"n", nullptr}}};
  EXPECT_EQ(table(rows, {"name", "n"}), "NAME   N\nocean  1\n-      -\n");
}

}  // namespace
}  // namespace pset::cli
