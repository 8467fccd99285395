#include "base/runs.hpp"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

namespace pset {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Stretches with a stride, broken by jumps of any size.
std::vector<uint32_t> draw_numbers() {
  std::vector<uint32_t> numbers;
  for (int stretch = *rc::gen::inRange(0, 20); stretch > 0; --stretch) {
    uint32_t number = *rc::gen::oneOf(rc::gen::inRange(0U, 50U), rc::gen::arbitrary<uint32_t>(),
                                      rc::gen::element(UINT32_MAX, 1U << 31));
    const int stride = *rc::gen::inRange(-3, 4);
    for (int count = *rc::gen::inRange(1, 9); count > 0; --count, number += stride) {
      numbers.push_back(number);
    }
  }
  return numbers;
}

RC_GTEST_PROP(Runs, HoldAnyNumbersInOrder, ()) {
  const std::vector<uint32_t> numbers = draw_numbers();
  const Runs runs = to_runs(numbers);
  RC_ASSERT(expand(runs) == numbers);
  RC_ASSERT(length(runs) == numbers.size());
  RC_ASSERT(std::ranges::all_of(runs, &pset::Run::valid));
}

RC_GTEST_PROP(Runs, SurviveTheirTextForm, ()) {
  const std::vector<uint32_t> numbers = draw_numbers();
  RC_ASSERT(expand(parse_ranges(format_ranges(to_runs(numbers))).value()) == numbers);
}

RC_GTEST_PROP(Runs, ParseToValidRunsOrNotAtAll, ()) {
  const auto text = *rc::gen::container<std::string>(rc::gen::elementOf(std::string("0129,-: ")));
  const Result<Runs> runs = parse_ranges(text);
  if (runs) RC_ASSERT(std::ranges::all_of(*runs, &pset::Run::valid));
}

TEST(Runs, AreShortForRegularLists) {
  EXPECT_EQ(format_ranges(to_runs(std::vector<uint32_t>{0, 1, 2, 40, 4, 5, 6})), "0-2,40,4-6");
  EXPECT_EQ(format_ranges(to_runs(std::vector<uint32_t>{64, 80, 96, 3, 2, 1})), "64-96:16,3-1");
}

TEST(Runs, ParseInTheOrderWritten) {
  EXPECT_THAT(expand(parse_ranges(" 7-5 , 0-9:4\r\n").value()), ElementsAre(7, 6, 5, 0, 4, 8));
}

TEST(Runs, RefuseWhatIsNotARange) {
  for (const char* text : {"1,", "-1", "1-", "1-5:0", "a", "1 2", "4294967296"}) {
    EXPECT_THAT(parse_ranges(text).error().message, HasSubstr("not a list of ranges")) << text;
  }
  EXPECT_THAT(parse_ranges("0-4000000000").error().message, HasSubstr("at most"));
}

}  // namespace
}  // namespace pset
