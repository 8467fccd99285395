#include "layout_file/layout_file.hpp"

#include <gmock/gmock.h>

#include "support/results.hpp"

namespace pset {
namespace {

using namespace std::chrono_literals;

TEST(LayoutFile, IsReadAsWindowsSavesIt) {
  const Layout layout =
      parse_layout(
          "\xEF\xBB\xBFstartup_limit = \"1.5m\"\r\nspares = \"20-21\"\r\n\r\n"
          "[[set]]\r\nname = \"ocean\"\r\nranks = \"3-0\"\r\nsame_launch = true\r\n"
          "[[set]]\r\nname = \"io\"\r\nfirst = 2\r\ncount = 3\r\nstride = 4\r\n"
          "on_failure = \"shrink\"\r\n"
          "[[set]]\r\nname = \"all\"\r\nunion = [\"io\", \"ocean\"]\r\n",
          "f")
          .value();
  EXPECT_EQ(layout.startup_limit, 90s);
  EXPECT_EQ(format_ranges(layout.spares), "20-21");
  ASSERT_EQ(layout.sets.size(), 3);
  EXPECT_EQ(format_ranges(layout.sets[0].ranks), "3-0");
  EXPECT_EQ(layout.sets[0].repair, PSET_REPAIR_REPLACE_LAUNCH);
  EXPECT_EQ(format_ranges(layout.sets[1].ranks), "2-10:4");
  EXPECT_EQ(layout.sets[1].repair, PSET_REPAIR_SHRINK);
  EXPECT_THAT(layout.sets[2].parents, testing::ElementsAre("io", "ocean"));
  EXPECT_EQ(named_ranks(layout), 22);
}

TEST(LayoutFile, GivesEachCopyOfAWorldASetAndTheSameTerms) {
  const Layout layout = parse_layout(R"(
      end = "on-request"
      [[set]]
      name = "archive"
      ranks = "0-1"
      [[set]]
      name = "all"
      union = ["archive", "member.00"]
      [[world]]
      name = "member"
      copies = 3
      first = 2
      count = 4
      program = "model"
      on_error = "end-job"
      keep = "1.5K"
      max_crashes = 2
      retry_for = "1m"
      restart_on = "70-79"
      progress_limit = "15m"
      progress_file = "{world}.log"
      [[world]]
      set = "archive"
      service = true
      keep = "0")",
                                     "f")
                            .value();
  EXPECT_EQ(layout.end, JobEnd::kOnRequest);
  ASSERT_EQ(layout.sets.size(), 5);
  EXPECT_EQ(layout.sets[2].name, "member.02");
  EXPECT_EQ(format_ranges(layout.sets[2].ranks), "10-13");
  ASSERT_EQ(layout.worlds.size(), 4);
  EXPECT_EQ(layout.worlds[2], (WorldTerms{.set = "member.02",
                                          .program = "model",
                                          .copy = 2,
                                          .ends_job = true,
                                          .limits = {1536, 2, 1min, "70-79", 15min, "{world}.log"},
                                          .group = "member"}));
  EXPECT_EQ(layout.worlds[3], (WorldTerms{.set = "archive", .service = true, .limits = {0}}));
}

TEST(LayoutFile, NamesTheLineAndKeyOfAMistake) {
  const std::string world = "[[world]]\nname = 'w'\nfirst = 0\ncount = 2\n";
  const std::string set = "[[set]]\nname = 'a'\n";
  const std::string then = set + "ranks = '0'\n[[set]]\n";
  const std::pair<std::string, const char*> cases[] = {
      {"# nothing yet\n", "f is empty"},
      {"\nspares = ", "f:2: "},
      {"end = 'never'\n" + world, "f:1: end: expected \"after-worlds\" or \"on-request\""},
      {"end = 'after-worlds'", "f:1: end: the layout has no [[world]]"},
      {"[[world]]\nranks = '0'", "f:1: name: every world needs a name"},
      {"[[world]]\nname = 'w'", "f:1: ranks: a world needs ranks"},
      {"[[world]]\nname = '..'\nranks = '0'", "f:2: name: a world's name goes into paths"},
      {"[[world]]\nset = 'a'", "f:2: set: no set is named \"a\""},
      {"[[world]]\nname = 'w'\nranks = '0'\ncopies = 2", "f:3: ranks: it can't go with copies"},
      {"[[world]]\nname = 'w'\ncopies = 2\nfirst = 0\ncount = 2000000", "f:3: copies: the last"},
      {world + "copies = 20000", "f:5: copies: a job has 16384 sets at most"},
      {world + "set = 'a'", "f:2: name: it can't go with set"},
      {world + "command = 'rm'", "f:5: command: unknown key"},
      {world + "spares = '2'", "f:5: spares: it belongs at the top of the file"},
      {set + "startup_limit = '1s'", "f:3: startup_limit: it belongs at the top of the file"},
      {world + "program = './model'", "f:5: program: the name \"./model\" may hold only"},
      {world + "service = true", "f:5: service: a job of only services needs"},
      {world + "keep = 'lots'", "f:5: keep: \"lots\" is no size"},
      {world + "restart_on = '0'", "f:5: restart_on: it takes statuses from 1 to 255"},
      {world + "progress_limit = '1ms'", "f:5: progress_limit: it must be 0s for none"},
      {world + "[[world]]\nset = 'w'", "f:6: set: an earlier world has the same set"},
      {world + "[[world]]\nname = 'v'\nranks = '1-2'", "f:7: ranks: rank 1 is also in the world w"},
      {world + "[[world]]\nset = 'u'\n[[set]]\nname = 'u'\nunion = ['w']",
       "f:5: ranks: rank 0 is also in the world w"},
      {"\nsets = 1", "f:2: sets: unknown key"},
      {"startup_limit = 60", "f:1: startup_limit: expected a duration"},
      {"startup_limit = '0s'", "f:1: startup_limit: it must be above 0"},
      {"spares = '1,1'", "f:1: spares: rank 1 is listed twice"},
      {"[set]\nname = 'a'", "f:1: set: expected tables, each headed [[set]]"},
      {"[[set]]\nranks = '0'", "f:1: name: every set needs one"},
      {set, "f:1: ranks: a set needs ranks or a union"},
      {set + "rank = '0'", "f:3: rank: unknown key"},
      {set + "ranks = 5", "f:3: ranks: expected ranges in quotes"},
      {set + "ranks = '0..5'", "f:3: ranks: \"0..5\" is not a list of ranges"},
      {set + "ranks = '0-3,2'", "f:3: ranks: rank 2 is listed twice"},
      {set + "ranks = '3000000'", "f:3: ranks: rank 3000000 is above"},
      {set + "ranks = '0'\ncount = 1", "f:4: count: it can't go with ranks"},
      {set + "first = 0", "f:1: count: it is missing"},
      {set + "first = -1\ncount = 1", "f:3: first: expected an integer from 0"},
      {set + "first = 0\ncount = 9999\nstride = 9999", "f:4: count: the last rank would be"},
      {set + "ranks = '0'\non_failure = 'retry'", "f:4: on_failure: expected \"replace\" or"},
      {"spares = '0'\n" + set + "ranks = '0'", "f:4: ranks: rank 0 is also listed as a spare"},
      {then + "name = 'a'\nranks = '1'", "f:5: name: an earlier set has the same name"},
      {then + "name = 'a/b'\nranks = '1'", "f:5: name: the name \"a/b\" may hold only"},
      {then + "name = 'u'\nunion = ['a', 'u']", "f:6: union: no set before this one is named"},
      {then + "name = 'u'\nunion = []", "f:6: union: expected a list of names"},
      {then + "name = 'u'\nunion = ['a']\nranks = '1'", "f:7: ranks: it can't go with union"}};
  for (const auto& [text, message] : cases) {
    const Result<Layout> layout = parse_layout(text, "f");
    ASSERT_FALSE(layout.has_value()) << text;
    EXPECT_THAT(layout.error().message, testing::StartsWith(message));
  }
}

TEST(LayoutFile, RefusesAKeyThatWouldUseUpTheStackButNotDotsInText) {
  std::string key = "a";
  for (int part = 0; part < 300'000; ++part) key += part % 2 == 0 ? ".a" : ".'#'";
  EXPECT_ERROR(parse_layout(key + " = 1", "deep.toml"), "too many dots");
  const std::string dots(2000, '.');
  must(
      parse_layout("# it's " + dots + "\n[[set]]\nname = '''a.b'''\nranks = \"0\" # " + dots, "f"));
}

TEST(LayoutFile, BoundsTheMeetingLimit) {
  const Result<Layout> layout = parse_layout("meeting_limit = '25h'", "layout");
  ASSERT_FALSE(layout);
  EXPECT_EQ(layout.error().message,
            "layout:1: meeting_limit: it must be at most 24h, or 0s for none");
}

}  // namespace
}  // namespace pset
