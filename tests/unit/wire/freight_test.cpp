#include "wire/freight.hpp"

#include <gtest/gtest.h>

namespace pset {
namespace {

TEST(Freight, ANewLinkGoesOnFromWhatTheLastOneIsKnownToHaveDelivered) {
  Freight freight;
  Assembly assembly;
  freight.add(1, 7, "abcdefghij");
  EXPECT_TRUE(assembly.add(freight.take(4)));
  std::ignore = freight.take(4);
  freight.confirm(5);
  freight.rewind();
  EXPECT_EQ(freight.unsent_bytes(), 7);
  EXPECT_TRUE(assembly.add(freight.take(100)));
  EXPECT_EQ(assembly.take(), "abcdefghij");
  EXPECT_TRUE(freight.has(7));
  freight.confirm(0);
  EXPECT_TRUE(freight.empty());
}

TEST(Freight, AMessageWithAHoleIsLostAndTheNextIsNot) {
  Freight freight;
  Assembly assembly;
  freight.add(1, 0, "abcdef");
  freight.add(2, 0, "next");
  EXPECT_TRUE(assembly.add(freight.take(2)));
  std::ignore = freight.take(2);
  EXPECT_FALSE(assembly.add(freight.take(2)));
  EXPECT_EQ(assembly.take(), std::nullopt);
  EXPECT_TRUE(assembly.add(freight.take(100)));
  EXPECT_EQ(assembly.take(), "next");
}

TEST(Freight, WhatIsWithdrawnIsSkippedUnlessItHasBegun) {
  Freight freight;
  for (uint64_t topic = 1; topic <= 5; ++topic) freight.add(topic, topic % 5 + 1, "abcd");
  std::ignore = freight.take(1);
  freight.withdraw(2, 4);
  EXPECT_EQ(freight.unsent_bytes(), 11);
  EXPECT_EQ(freight.take(100).bytes, "bcd");
  for (const uint64_t topic : {5, 1}) {
    const Piece piece = freight.take(100);
    EXPECT_EQ(piece.topic, topic);
    EXPECT_EQ(piece.bytes, "abcd");
  }
  freight.confirm(0);
  EXPECT_TRUE(freight.empty());
}

TEST(Freight, APieceMustLieWithinItsMessage) {
  for (const uint32_t offset : {2U, 3U, UINT32_MAX}) {
    std::string body;
    Piece{.size = 5, .offset = offset, .bytes = "abc"}.append_to(body);
    EXPECT_EQ(Piece::read(body).has_value(), offset == 2);
  }
  EXPECT_FALSE(Piece::read("short").has_value());
}

}  // namespace
}  // namespace pset
