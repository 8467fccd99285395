#include "agreement/borrowed_history.hpp"

#include <gtest/gtest.h>

namespace pset::test {
namespace {

Stretch one_entry(uint64_t index, size_t bytes) {
  const auto entry = std::make_shared<const Entry>(Entry{.batch = std::string(bytes, 'x')});
  return {Index(index - 1), Index(index), {{Index(index), entry}}};
}

bool has(BorrowedHistory& loans, uint64_t index) {
  return loans.find({Index(index - 1), Index(index)}).has_value();
}

TEST(LoansTest, AReaderThatStartsAfreshEachTimeGetsAllThatItNeeds) {
  constexpr uint64_t kEntries = 20;
  BorrowedHistory loans;
  const auto walk_back = [&] {
    uint64_t index = kEntries;
    while (index > 0 && has(loans, index)) --index;
    return index == 0;
  };
  for (uint64_t fetched = 0; fetched < kEntries; ++fetched) {
    ASSERT_FALSE(walk_back());
    loans.add(
        one_entry(loans.take_want().value_or(BorrowedHistory::Want{}).through.value, 1 << 20));
  }
  EXPECT_TRUE(walk_back());
}

TEST(LoansTest, WhatAReaderHasPassedMakesRoom) {
  BorrowedHistory loans;
  for (uint64_t index = 1; index <= 20; ++index) {
    loans.add(one_entry(index, 1 << 20));
    EXPECT_TRUE(has(loans, index));
  }
  EXPECT_FALSE(has(loans, 1));
}

TEST(LoansTest, EntriesThatTheArchiveHasDroppedAreNotWaitedFor) {
  BorrowedHistory loans;
  loans.add({Index(3), Index(8)});
  EXPECT_EQ(loans.find({Index(4), Index(8)}).error().status, PSET_NOT_FOUND);
  EXPECT_EQ(loans.find({Index(4), Index(9)}).error().status, PSET_PENDING);
  EXPECT_EQ(loans.take_want().value_or(BorrowedHistory::Want{}).after, Index(8));
}

}  // namespace
}  // namespace pset::test
