#include "directory/change.hpp"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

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

TEST(Change, KeepsRecordsThatOtherFieldsComeBetween) {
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

std::vector<std::string> each_encoded(const std::vector<Attached>& rows) {
  std::vector<std::string> encoded(rows.size());
  std::ranges::transform(rows, encoded.begin(), encode<Attached>);
  return encoded;
}

RC_GTEST_PROP(Change, KeepsAnyAttachmentsInATableOrOut, ()) {
  const auto number = rc::gen::oneOf(rc::gen::inRange(0U, 4U), rc::gen::arbitrary<uint32_t>());
  Change change;
  change.attached.resize(*rc::gen::inRange(0U, 100U));
  for (Attached& row : change.attached) {
    row = {RequestId(*rc::gen::arbitrary<uint64_t>()),
           ProcessId(*number),
           NodeId(*number),
           {*number, *number},
           *rc::gen::arbitrary<std::string>(),
           *rc::gen::arbitrary<bool>()};
  }
  RC_ASSERT(each_encoded(decode<Change>(encode(change)).value().attached) ==
            each_encoded(change.attached));
}

TEST(AttachedTable, IsRefusedIfItsColumnsDisagree) {
  const auto whole = Attached::Table::of(std::vector<Attached>(20, {.contact = "here"}));
  const auto decodes_after = [&](auto spoil) {
    Attached::Table table = whole;
    spoil(table);
    return decode<Attached::Table>(encode(table)).has_value();
  };
  EXPECT_TRUE(decodes_after([](auto&) {}));
  EXPECT_FALSE(decodes_after([](auto& table) { table.requests.pop_back(); }));
  EXPECT_FALSE(decodes_after([](auto& table) { table.contacts.pop_back(); }));
  EXPECT_FALSE(decodes_after([](auto& table) { ++table.nodes.front().count; }));
  EXPECT_FALSE(decodes_after([](auto& table) { table.spares.clear(); }));
}

}  // namespace
}  // namespace pset
