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
  both.attached.push_back(second.attached.rows()[0]);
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

// Each row often carries on from the last, so that cohorts of all sizes come up.
std::vector<Attached> some_attached() {
  const auto number = rc::gen::oneOf(rc::gen::inRange(0U, 4U), rc::gen::just(UINT32_MAX - 2),
                                     rc::gen::arbitrary<uint32_t>());
  const int odds = *rc::gen::element(2, 20, 2000);
  const auto breaks = [&] { return *rc::gen::resize(100, rc::gen::inRange(0, odds)) == 1; };
  std::vector<Attached> rows(*rc::gen::inRange(0U, 600U));
  const bool numbered = *rc::gen::arbitrary<bool>();
  Attached last;
  for (Attached& row : rows) {
    last = row = {
        numbered && !breaks() ? last.request.next() : RequestId(*rc::gen::arbitrary<uint64_t>()),
        breaks() ? ProcessId(*number) : last.process.next(),
        breaks() ? NodeId(*number) : last.node,
        {breaks() ? *number : last.label.launch, breaks() ? *number : last.label.rank + 1},
        breaks() ? *rc::gen::arbitrary<std::string>() : "",
        breaks() != last.spare};
  }
  return rows;
}

RC_GTEST_PROP(Change, KeepsAnyAttachmentsInATableOrOut, ()) {
  std::vector<Attached> all;
  std::string bytes;
  for (int part = 0; part < 2; ++part) {
    Change change;
    for (const Attached& row : some_attached()) change.attached.push_back(all.emplace_back(row));
    bytes += encode(change);
  }
  RC_ASSERT(each_encoded(decode<Change>(bytes).value().attached.rows()) == each_encoded(all));
}

TEST(AttachedTable, IsRefusedIfItsColumnsDisagree) {
  Attachments rows;
  for (int count = 0; count < 20; ++count) rows.push_back({.contact = "here"});
  const auto decodes_after = [&](auto spoil) {
    auto table = Attachments::Table::of(rows);
    spoil(table);
    return decode<Attachments::Table>(encode(table)).has_value();
  };
  EXPECT_TRUE(decodes_after([](auto&) {}));
  EXPECT_FALSE(decodes_after([](auto& table) { table.requests.pop_back(); }));
  EXPECT_FALSE(decodes_after([](auto& table) { table.contacts.pop_back(); }));
  EXPECT_FALSE(decodes_after([](auto& table) { ++table.nodes.front().count; }));
  EXPECT_FALSE(decodes_after([](auto& table) { table.spares.clear(); }));
  EXPECT_FALSE(decodes_after([](auto& table) { ++table.sharers.front().first; }));
  EXPECT_FALSE(decodes_after([](auto& table) { table.sharers.clear(); }));
}

TEST(AttachedTable, OfAnEarlierFormatHasEachRequestsId) {
  Attachments rows;
  rows.push_back({.process = ProcessId(1), .label = {0, 7}}, 1);
  Attachments::Table table = Attachments::Table::of(rows);
  table.sharers.clear();
  table.requests.assign("\x09\0\0\0\0\0\0\0\x05\0\0\0\0\0\0\0", 16);
  Attachments read;
  read.push_back(decode<Attachments::Table>(encode(table)).value());
  EXPECT_EQ(read.rows().at(0).request, RequestId(9));
  EXPECT_EQ(read.rows().at(1).request, RequestId(5));
  EXPECT_TRUE(read.has(RequestId(5)));
  EXPECT_FALSE(read.has(RequestId(10)));
}

}  // namespace
}  // namespace pset
