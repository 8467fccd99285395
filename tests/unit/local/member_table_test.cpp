#include "local/member_table.hpp"

#include <gtest/gtest.h>

#include <memory>
#include <thread>

namespace pset {
namespace {

using SmallTable = MemberTable<size_t{64} << 10>;

std::string contact_of(uint32_t id) { return id % 3 == 0 ? "" : fmt::format("{:.>40}", id); }

class Described : public testing::Test {
 protected:
  void attach(uint32_t first, uint8_t count, bool with_contacts = true) {
    const Cohort cohort{ProcessId(first), {1, first + 10}, NodeId(7), count};
    ASSERT_TRUE(processes_.attach(cohort));
    table_->add(
        cohort, [&](uint32_t member) { return with_contacts ? contact_of(first + member) : ""; },
        processes_);
  }
  // They come and go, and fill the ring many times over.
  void churn() {
    for (uint32_t first = 1000; first < 200'000; first += 50) {
      attach(first, 50);
      for (uint32_t id = first; id < first + 50; ++id) {
        ASSERT_TRUE(processes_.depart(ProcessId(id), Cause::kLeft));
      }
    }
  }
  [[nodiscard]] bool describes(uint32_t id, const std::string& contact) const {
    const auto info = table_->describe(ProcessId(id));
    return info && info->node == 7 && info->launch == 1 && info->rank == id + 10 &&
           info->contact == contact;
  }

  std::unique_ptr<SmallTable> table_ = std::make_unique<SmallTable>();
  ProcessTable processes_;
};

TEST_F(Described, OnceTheRingIsFullOnlyTheLongDeadAreForgotten) {
  attach(1, 100);
  ASSERT_TRUE(processes_.depart(ProcessId(50), Cause::kCrashed));
  churn();
  for (uint32_t id = 1; id <= 100; ++id) EXPECT_EQ(describes(id, contact_of(id)), id != 50) << id;
  EXPECT_TRUE(describes(199'999, contact_of(199'999)));
  EXPECT_FALSE(table_->describe(ProcessId(1000)));
}

TEST_F(Described, ARunEndsAtAContactAndAtAnUnknownId) {
  attach(1, 6, false);
  attach(10, 4);  // all but 12 have a contact
  attach(20, 20, false);
  std::string runs;
  for (uint32_t id = 1; id < 64;) {
    const MemberRun run = table_->describe_run(ProcessId(id));
    runs += fmt::format("{}{} ", run.first ? "" : "?", id);
    id += run.count;
  }
  EXPECT_EQ(runs, "1 ?7 10 11 13 ?14 20 32 ?40 ");
}

TEST_F(Described, AReaderNeverMissesALiveProcessWhileTheRingTurns) {
  attach(1, 100);
  std::jthread reader([&](const std::stop_token& stop) {
    for (uint32_t turn = 0; !stop.stop_requested(); ++turn) {
      ASSERT_TRUE(describes(1 + turn % 100, contact_of(1 + turn % 100)));
    }
  });
  churn();
}

TEST_F(Described, NeighboursWithoutContactsShareARecordWhateverTheirOrder) {
  // A record for each would fill the ring ten times over.
  constexpr uint32_t kIds = 30'000;
  for (uint32_t step = 0; step < kIds; ++step) {
    const ProcessId id(1 + step * 7 % kIds);
    attach(id.value, 1, false);
    ASSERT_TRUE(processes_.depart(id, Cause::kLeft));
  }
  for (uint32_t id = 1; id <= kIds; ++id) ASSERT_TRUE(describes(id, "")) << id;
}

TEST_F(Described, ASecondRecordOfAProcessChangesNothing) {
  attach(1, 2);
  table_->add(
      {ProcessId(1), {1, 11}, NodeId(7), 4}, [](uint32_t) { return std::string(); }, processes_);
  EXPECT_TRUE(describes(2, contact_of(2)));
  EXPECT_TRUE(describes(4, ""));
}

}  // namespace
}  // namespace pset
