// What a layout becomes through the worlds of earlier runs.
#include "directory/inheritance.hpp"

#include "job.hpp"
#include "layout_file/layout_file.hpp"
#include "planning/world_changes.hpp"

namespace pset::test {
namespace {

Layout inheriting(std::string_view toml, std::vector<InheritedWorld> worlds) {
  Layout layout = parse_layout(toml, "layout").value();
  layout.inherited = std::move(worlds);
  return layout;
}

std::string show_sets(const Layout& layout) {
  std::string text;
  for (const LayoutSet& set : layout.sets) {
    text +=
        fmt::format("{}={}{} ", set.name, format_ranges(set.ranks), fmt::join(set.parents, "+"));
  }
  return text + "spares=" + format_ranges(layout.spares);
}

constexpr std::string_view kSpanned = R"(
  world = [{name = "a", ranks = "0-2"}, {name = "b", ranks = "3-5"},
           {name = "io", ranks = "6", service = true}]
  set = [{name = "all", ranks = "0-5"}, {name = "part", ranks = "0"},
         {name = "both", union = ["a", "b"]}, {name = "first", union = ["a", "part"]}])";

TEST(Inheritance, TakesAFinishedWorldsRanksOutOfEverySet) {
  const Layout left = remaining_layout(inheriting(kSpanned, {{{"a"}, 3, false, true}}));
  EXPECT_EQ(show_sets(left), "b=3-5 io=6 all=3-5 both=b spares=0-2");
  EXPECT_EQ(left.worlds.size(), 2);
  EXPECT_EQ(left.finished.size(), 1);
}

TEST(Inheritance, GivesStartedWorldsTheLowestFreeRanks) {
  const Layout whole =
      inheriting(kSpanned, {{{"a"}, 3, false, true}, {{"x"}, 2, true}, {{"y"}, 4, true}});
  EXPECT_TRUE(check_layout(whole));
  const Layout left = remaining_layout(whole);
  ASSERT_EQ(left.sets.size(), 6);
  EXPECT_EQ(expand(left.sets[4].ranks), (Ids{0, 1}));
  EXPECT_EQ(expand(left.sets[5].ranks), (Ids{2, 7, 8, 9}));
  EXPECT_TRUE(left.spares.empty());
}

TEST(Inheritance, RunsServicesOnlyWhileAnotherWorldIsLeft) {
  Layout whole = inheriting(kSpanned, {{{"a"}, 3, false, true}, {{"b"}, 3, false, true}});
  EXPECT_TRUE(remaining_layout(whole).worlds.empty());
  whole.inherited.push_back({{"x"}, 1, true});
  EXPECT_EQ(remaining_layout(whole).worlds.size(), 2);
}

TEST(Inheritance, RefusesAStartedWorldWhoseNameIsNowASets) {
  EXPECT_FALSE(check_layout(inheriting(kSpanned, {{{"all"}, 1, true}})));
}

TEST(Inheritance, KeepsTheLossOfOutputThatWillNotBePrintedAgain) {
  const Layout layout = inheriting(kSpanned, {{.terms = {"a"}, .has_lost_output = true}});
  Directory directory;
  ASSERT_TRUE(directory.apply(Index(1), {}, {.layout = layout}));
  const Change ends{.worlds_ended = {EndWorld{at("a", 0)}, EndWorld{at("b", 0)}}};
  ASSERT_TRUE(directory.apply(Index(2), {}, ends));
  EXPECT_EQ(directory.worlds().at("a").end.value_or(End()).status, kResultsLost);
  EXPECT_EQ(directory.worlds().at("b").end.value_or(End{1}).status, 0);
}

TEST(Inheritance, LetsAScriptStartItsWorldAgainOnlyOnTheSameTerms) {
  const WorldTerms terms{.set = "x", .parameter = "monday"};
  Directory directory;
  ASSERT_TRUE(directory.apply(Index(1), {}, {.layout = inheriting(kSpanned, {{terms, 2, true}})}));
  const auto start = [&](const StartWorld& request) {
    Effort spent = 0;
    const Bitmap late;
    return plan_start(request, directory, Startup(directory), {directory, late, {}}, spent);
  };
  EXPECT_TRUE(start({terms, 2}).value().worlds_started.empty());
  EXPECT_FALSE(start({terms, 3}));
  EXPECT_FALSE(start({{.set = "x", .parameter = "tuesday"}, 2}));
}

}  // namespace
}  // namespace pset::test
