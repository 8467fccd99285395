#include "base/duration.hpp"

#include <gmock/gmock.h>

namespace pset {
namespace {

using namespace std::chrono_literals;

TEST(Duration, IsReadAndWrittenWithAUnit) {
  const std::pair<const char*, Duration> cases[] = {
      {"0s", 0s},   {"250us", 250us}, {"400ms", 400ms}, {"1.5s", 1500ms},
      {"90s", 90s}, {"2m", 2min},     {"3h", 3h},       {"1.001s", 1001ms}};
  for (const auto& [text, duration] : cases) {
    EXPECT_EQ(parse_duration(text).value(), duration) << text;
    EXPECT_EQ(format_duration(duration), text);
  }
  EXPECT_EQ(parse_duration("0").value(), 0s);
}

TEST(Duration, RefusesAnythingElse) {
  for (const char* text : {"", "5", "s", "-1s", "1 s", "1sec", "nans", "1e3s"}) {
    EXPECT_THAT(parse_duration(text).error().message, testing::HasSubstr("not a duration")) << text;
  }
  for (const char* text : {"infs", "99999999999999999999h"}) {
    EXPECT_THAT(parse_duration(text).error().message, testing::HasSubstr("longer")) << text;
  }
}

}  // namespace
}  // namespace pset
