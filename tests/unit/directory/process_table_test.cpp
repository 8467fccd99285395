#include "directory/process_table.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>

namespace pset {
namespace {

constexpr uint32_t kIds = 400;
constexpr uint32_t kNodes = 3;

uint32_t below(uint32_t limit) { return *rc::gen::resize(100, rc::gen::inRange(0U, limit)); }

// The same, with a record for each process.
struct Twin {
  std::map<ProcessId, ProcessRecord> records;
  std::map<ProcessId, Cause> departures;

  [[nodiscard]] bool is_free(ProcessId id) const {
    return id != ProcessId() && !records.contains(id) && !departures.contains(id);
  }
  bool attach(const Cohort& cohort) {
    for (uint32_t member = 0; member < cohort.count; ++member) {
      if (!is_free(cohort.process(member))) return false;
    }
    for (uint32_t member = 0; member < cohort.count; ++member) {
      records[cohort.process(member)] = {
          cohort.node, {cohort.label.launch, cohort.label.rank + member}, true, cohort.spare};
    }
    return true;
  }
  bool depart(ProcessId id, Cause cause) {
    const auto found = records.find(id);
    const bool live = found != records.end() && found->second.live;
    if (!live && !(cause == Cause::kNeverCame && is_free(id))) return false;
    if (live) found->second.live = found->second.spare = false;
    departures[id] = cause;
    return true;
  }
  bool enlist(ProcessId id) {
    return records.contains(id) && std::exchange(records[id].spare, false);
  }
};

auto facts(const ProcessRecord& record) {
  return std::tuple(record.node.value, record.label.launch, record.label.rank, record.live,
                    record.spare);
}

void compare(const ProcessTable& table, const Twin& twin) {
  std::vector<std::vector<ProcessId>> live(kNodes);
  uint32_t spares = 0;
  for (ProcessId id(1); id.value < 2 * kIds; id = id.next()) {
    const auto departure = twin.departures.find(id);
    RC_ASSERT(
        table.departure(id) ==
        (departure == twin.departures.end() ? std::nullopt : std::optional(departure->second)));
    const std::optional<ProcessRecord> record = table.find(id);
    RC_ASSERT(record.has_value() == twin.records.contains(id));
    if (!record) continue;
    RC_ASSERT(facts(*record) == facts(twin.records.at(id)));
    if (record->live) live[record->node.value].push_back(id);
    spares += record->spare ? 1 : 0;
  }
  uint32_t all = 0;
  for (NodeId node; node.value < kNodes; node = node.next()) {
    RC_ASSERT(table.live_on(node) == live[node.value]);
    RC_ASSERT(table.live_count_on(node) == live[node.value].size());
    all += live[node.value].size();
  }
  size_t attached = 0;
  table.for_each_cohort([&](const Cohort& cohort) {
    for (uint32_t member = 0; member < cohort.count; ++member, ++attached) {
      const ProcessRecord& record = twin.records.at(cohort.process(member));
      RC_ASSERT(record.node == cohort.node);
      RC_ASSERT(record.label == cohort.label_of(cohort.process(member)));
    }
  });
  RC_ASSERT(attached == twin.records.size());
  RC_ASSERT(table.live_count() == all);
  RC_ASSERT(table.spare_count() == spares);
}

RC_GTEST_PROP(ProcessTable, AgreesWithARecordForEachProcess, ()) {
  ProcessTable table;
  Twin twin;
  Cohort cohort;
  for (int step = 0; step < 60; ++step) {
    if (const uint32_t kind = below(4); kind < 2) {
      const ProcessId next = cohort.process(cohort.count);
      if (kind == 0 || next.value >= kIds) {
        const uint32_t first = below(kIds);
        cohort = {ProcessId(first), {below(2), first - below(2)}, NodeId(below(kNodes))};
      } else {
        cohort = {next, cohort.label_of(next), cohort.node};
      }
      cohort.count = 1 + below(below(8) == 0 ? Cohort::kMostProcesses : 3);
      cohort.spare = below(4) == 0;
      RC_ASSERT(table.attach(cohort).has_value() == twin.attach(cohort));
    } else if (kind == 2) {
      const auto cause = static_cast<Cause>(below(8));
      const uint32_t first = below(2) == 0 ? cohort.first.value : below(kIds);
      for (ProcessId id(first), end(first + below(below(4) == 0 ? kIds : 10)); id < end;
           id = id.next()) {
        RC_ASSERT(table.depart(id, cause).has_value() == twin.depart(id, cause));
      }
    } else {
      RC_ASSERT(table.enlist(cohort.first).has_value() == twin.enlist(cohort.first));
    }
    compare(table, twin);
  }
  const ProcessTable copy = decode<ProcessTable>(encode(table)).value();
  compare(copy, twin);
  RC_ASSERT(copy.highest() == table.highest());
}

TEST(ProcessTable, TakesTheHighestIdAndNoneBeyond) {
  ProcessTable table;
  EXPECT_FALSE(table.attach({.first = ProcessId(kMaxProcessId), .count = 2}));
  EXPECT_TRUE(table.attach({.first = ProcessId(kMaxProcessId), .node = NodeId(kMaxNodes - 1)}));
  EXPECT_EQ(table.live_on(NodeId(kMaxNodes - 1)), std::vector{ProcessId(kMaxProcessId)});
}

TEST(ProcessTable, IsAsSmallWhateverTheOrderInWhichANodesRanksCame) {
  ProcessTable whole;
  ProcessTable shuffled;
  ASSERT_TRUE(whole.attach({ProcessId(1), {0, 0}, NodeId(7), 128}));
  for (uint32_t step = 0; step < 128; ++step) {
    const uint32_t rank = step * 37 % 128;
    ASSERT_TRUE(shuffled.attach({ProcessId(rank + 1), {0, rank}, NodeId(7)}));
  }
  EXPECT_EQ(encode(shuffled), encode(whole));
  EXPECT_LT(encode(whole).size(), 200U);
}

}  // namespace
}  // namespace pset
