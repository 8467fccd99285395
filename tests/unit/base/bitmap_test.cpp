#include "base/bitmap.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <set>

namespace pset {
namespace {

using Seats = std::set<uint32_t>;

Seats draw_seats() {
  const uint32_t limit = *rc::gen::element(8U, 70U, 300U, kMaxNodes);
  const auto seats = *rc::gen::container<std::vector<uint32_t>>(rc::gen::inRange(0U, limit));
  // Racks, and not only lone seats.
  const uint32_t length = *rc::gen::element(1U, 1U, 13U, 200U);
  Seats drawn;
  for (const uint32_t first : seats) {
    for (uint32_t seat = first; seat < std::min(first + length, limit); ++seat) drawn.insert(seat);
  }
  return drawn;
}

Bitmap bitmap_of(const Seats& seats) {
  Bitmap bitmap;
  for (const uint32_t seat : seats) bitmap.set(NodeId(seat));
  return bitmap;
}

// Equality shows that the bytes are the same, and so that none is left over at the end.
void check(const Bitmap& bitmap, const Seats& seats) {
  std::vector<uint32_t> visited;
  bitmap.for_each([&](NodeId node) { visited.push_back(node.value); });
  RC_ASSERT(std::ranges::equal(visited, seats));
  RC_ASSERT(bitmap.count() == seats.size());
  RC_ASSERT(bitmap.empty() == seats.empty());
  RC_ASSERT(decode<Bitmap>(encode(bitmap)).value() == bitmap_of(seats));
}

RC_GTEST_PROP(Bitmap, CombinesLikeASet, ()) {
  const Seats left = draw_seats();
  const Seats right = draw_seats();
  Seats either = right;
  Seats both;
  Seats only_left;
  for (const uint32_t seat : left) {
    either.insert(seat);
    (right.contains(seat) ? both : only_left).insert(seat);
  }
  Bitmap merged = bitmap_of(left);
  merged.merge(bitmap_of(right));
  check(merged, either);
  check(bitmap_of(left) & bitmap_of(right), both);
  check(bitmap_of(left) - bitmap_of(right), only_left);
  Bitmap differing = bitmap_of(left);
  differing ^= bitmap_of(right);
  RC_ASSERT(differing == merged - bitmap_of(both));
}

TEST(Bitmap, OfOneSeatIsSmallInAJobOfAnySize) {
  EXPECT_LE(encode(bitmap_of({kMaxNodes - 1})).size(), 7U);
}

TEST(Bitmap, OfSeatsFarApartIsSmallToo) {
  EXPECT_LE(encode(bitmap_of({0, 5000, kMaxNodes - 1})).size(), 12U);
}

TEST(Bitmap, IsRefusedIfItsRunsPassTheLastSeat) {
  EXPECT_TRUE(decode<Bitmap>(encode(Bitmap::Encoded{.runs = {kMaxNodes - 1, 1}})));
  EXPECT_FALSE(decode<Bitmap>(encode(Bitmap::Encoded{.runs = {kMaxNodes - 1, 2}})));
  EXPECT_FALSE(decode<Bitmap>(encode(Bitmap::Encoded{.runs = {UINT32_MAX, 2}})));
  EXPECT_FALSE(decode<Bitmap>(encode(Bitmap::Encoded{.runs = {1}})));
}

TEST(Bitmap, IsReadAsReleasedLogsHoldIt) {
  const Bitmap stored = decode<Bitmap>(std::string("\x0a\x03\x00\x00\x05", 5)).value();
  EXPECT_EQ(stored, bitmap_of({16, 18}));
  EXPECT_EQ(stored - bitmap_of({16}), bitmap_of({18}));
}

RC_GTEST_PROP(Bitmap, ClearsLikeASet, ()) {
  Seats seats = draw_seats();
  Bitmap bitmap = bitmap_of(seats);
  for (const uint32_t seat : draw_seats()) {
    RC_ASSERT(bitmap.test(NodeId(seat)) == seats.contains(seat));
    bitmap.clear(NodeId(seat));
    seats.erase(seat);
  }
  check(bitmap, seats);
}

}  // namespace
}  // namespace pset
