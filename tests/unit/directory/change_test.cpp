#include "directory/change.hpp"

#include <gmock/gmock.h>

namespace pset {
namespace {

TEST(Departed, FindsThoseThatItNamesInRunsOfAnyStride) {
  std::set<ProcessId> some;
  for (uint32_t id = 3; id <= 40; id += 1 + id % 2) some.emplace(id);
  for (const auto& run : Runs{{1, 50, 1}, {7, 1, 0}, {8, 3, 0}, {4, 5, 3}, {38, 6, -5}}) {
    std::set<ProcessId> expected;
    for (const uint32_t id : expand({run})) {
      if (some.contains(ProcessId(id))) expected.emplace(id);
    }
    EXPECT_THAT((Departed{{run}}.among(some)), testing::ElementsAreArray(expected));
  }
}

TEST(Change, KeepsNumerousRecordsThatOtherFieldsComeBetween) {
  const Change first{
      .attached = {{.process = ProcessId(1), .contact = "a"}, {.process = ProcessId(2)}},
      .enlisted = {{ProcessId(1), ProcessId(9)}}};
  const Change second{.attached = {{.process = ProcessId(3)}}, .author = ProcessId(4)};
  Change both = first;
  both.attached.push_back(second.attached[0]);
  both.author = second.author;
  const std::string bytes = encode(first) + encode(second);
  EXPECT_EQ(encode(decode<Change>(bytes).value()), encode(both));
  EXPECT_FALSE(decode<Change>(encode(first).substr(0, 20)));
}

}  // namespace
}  // namespace pset
