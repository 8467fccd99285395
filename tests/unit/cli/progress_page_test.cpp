#include <gmock/gmock.h>

#include "cli/history/page.hpp"

namespace pset::cli {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::Not;

Fault recovered(Duration time, Duration taken, const std::string& version) {
  return {.time = time,
          .what = "<b> died",
          .versions = {version},
          .recovery = {Recovery::State::kRecovered, taken}};
}

TEST(ProgressPage, CountsOverlappingRecoveriesOnce) {
  Chronicle story{.last = 100s, .faults = {recovered(10s, 4s, "a@2"), recovered(12s, 4s, "a@3")}};
  story.faults[0].lost = LostWork{7, 3s};
  story.down = 20s;
  story.commits["a"] = {{7s, 7}};
  EXPECT_THAT(
      render_progress(story),
      HasSubstr("71.0% of the run was useful, 3.0% redone, 6.0% restarting, and 20.0% down"));
}

TEST(ProgressPage, MarksOnlyASetsOwnFaultsAndKeepsTextAsText) {
  Chronicle story{.last = 100s, .faults = {recovered(10s, 1s, "ab@2")}};
  story.commits["a"] = {{7s, 7}};
  EXPECT_THAT(render_progress(story), Not(HasSubstr("died")));
  story.commits["ab"] = {{7s, 7}};
  EXPECT_THAT(render_progress(story), HasSubstr("&#60;b&#62; died"));
}

TEST(ProgressPage, StaysSmallForAMonth) {
  Chronicle story{.last = 720h};
  for (int minute = 0; minute < 43200; ++minute) {
    story.commits["a"].push_back({minute * 1min, minute, minute % 360 != 0});
    if (minute % 15 == 0) story.faults.push_back(recovered(minute * 1min, 2s, "a@2"));
  }
  EXPECT_LT(render_progress(story).size(), 50'000);
}

Chronicle world(const std::string& name, uint32_t ranks, Duration last) {
  return {.last = last, .world = WorldStory{name, WorldPhase::kFinished, ranks}};
}

TEST(ProgressPage, WeighsWorldsByTheirRanksAndLifetimes) {
  Chronicle story{.last = 100s, .worlds = {world("a", 2, 50s), world("b", 3, 100s)}};
  story.worlds[0].faults = {recovered(10s, 20s, "a@2")};
  story.worlds[0].faults[0].lost = LostWork{7, 10s};
  story.faults = story.worlds[0].faults;
  EXPECT_THAT(
      render_progress(story),
      HasSubstr(
          "85.0% of the worlds' time on their ranks was useful, 5.0% redone, 10.0% restarting"));
}

TEST(ProgressPage, DrawsAFailedWorldAmongAThousandAndStaysSmall) {
  Chronicle story{.last = 720h};
  for (int copy = 0; copy < 1000; ++copy) {
    Chronicle& member = story.worlds.emplace_back(world(fmt::format("m.{}", copy), 8, 720h));
    for (int hour = 0; hour < 720; hour += 4) {
      member.commits["m"].push_back({hour * 1h, hour});
      if (copy != 999) member.faults.push_back(recovered(hour * 1h, 2s, "m@2"));
    }
  }
  story.worlds.back().problems = {"it failed"};
  const std::string html = render_progress(story);
  EXPECT_THAT(html, HasSubstr(">m.999<"));
  EXPECT_LT(html.size(), 300'000);
}

TEST(ProgressPage, NamesTheHostsOfRepeatedFaultsAndCountsAMonthInDays) {
  Chronicle story{.last = 720h, .faults = std::vector(4, recovered(1h, 1s, "a@2"))};
  for (Fault& fault : story.faults) fault.hosts = {"<bad>"};
  story.faults[0].hosts = {"sound"};
  const std::string html = render_page(story);
  EXPECT_THAT(html, HasSubstr("The most faults were on &#60;bad&#62; (3)."));
  EXPECT_THAT(html, HasSubstr(">28 days<"));
}

}  // namespace
}  // namespace pset::cli
