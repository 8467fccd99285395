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

}  // namespace
}  // namespace pset::cli
