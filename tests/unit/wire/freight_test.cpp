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
