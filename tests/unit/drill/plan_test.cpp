#include <gmock/gmock.h>

#include "base/runs.hpp"
#include "plan/random.hpp"
#include "plan/victims.hpp"
#include "sample_scenario.hpp"

namespace pset::drill {
namespace {

using testing::Contains;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Lt;
using testing::Not;
using testing::SizeIs;

std::string ranks(const Plan& plan, uint32_t set) {
  return format_ranges(to_runs(plan.first_members[set]));
}

TEST(Plan, SetsDrawInOrderFromThoseLeft) {
  const Plan plan = plan_with(R"([[set]]
name = "striped"
share = 0.125
layout = "striped"
[[set]]
name = "block"
share = 0.1
[[set]]
name = "random"
share = 0.275
layout = "random"
[[set]]
name = "all"
union = ["ocean", "striped", "block", "random"])");
  EXPECT_EQ(ranks(plan, 0), "0-199");
  EXPECT_EQ(ranks(plan, 1), "200-396:4");
  EXPECT_THAT(plan.first_members[2], SizeIs(39));  // 13 nodes' three free slots
  EXPECT_THAT(plan.first_members[3], SizeIs(111));
  EXPECT_EQ(ranks(plan, 4), "0-399");
  EXPECT_THAT(plan.layout(), HasSubstr("spares = \"400-519\""));
}

TEST(Plan, ASmallJobLeavesNoSetEmpty) {
  const Scenario scenario =
      scenario_with("[[set]]\nname = \"a\"\nshare = 0.49\n[[set]]\nname = \"b\"\nshare = 0.01\n");
  for (const uint32_t nodes : {1, 2, 3}) {
    const Plan plan = make_plan(scaled(scenario, nodes)).value();
    EXPECT_THAT(plan.first_members, Each(Not(SizeIs(0)))) << nodes;
  }
}

TEST(Plan, MeetsOnAUnionOfItsOwnOnlyIfNoSetCoversTheRest) {
  const Plan plan = plan_with(R"([[set]]
name = "io"
sample = 8
copies = 2
[[set]]
name = "both"
union = ["ocean", "io.0"]
[[rebuild]]
sets = ["ocean", "both"]
[[rebuild]]
sets = ["io.0", "io.1"])");
  EXPECT_NE(plan.first_members[1], plan.first_members[2]);
  ASSERT_THAT(plan.groups, ElementsAre(3, 4));
  EXPECT_THAT(plan.sets[4].parents, ElementsAre(1, 2));
}

TEST(Plan, OrdersOccurrencesByTimeAndThenByFile) {
  const Plan plan = plan_with(event("heal", "repeat = 2\nevery_s = 1") + event("heal", "") +
                              "[[event]]\nat_s = 0.5\ndo = \"heal\"");
  std::vector<uint32_t> events;
  events.reserve(plan.occurrences.size());
  for (const Occurrence& occurrence : plan.occurrences) events.push_back(occurrence.event);
  EXPECT_THAT(events, ElementsAre(2, 0, 1, 0));
}

TEST(Plan, GivesOnlyLikelyVictimsAnOsProcess) {
  EXPECT_THAT(plan_with(event("kill_node", "count = 9")).alone, Each(false));
  const Plan plan =
      plan_with(event("kill_process", "count = 2\nset = \"ocean\"\nrepeat = 10\nevery_s = 1"));
  EXPECT_GE(std::count(plan.alone.begin(), plan.alone.begin() + 200, true), 20);
  EXPECT_LT(std::ranges::count(plan.alone, true), 50);
}

TEST(Plan, LetsTheSparesThatFillASmallSetBeVictimsToo) {
  const Plan plan =
      plan_with("[[set]]\nname = \"pair\"\nsample = 2\n" +
                event("kill_process", "count = 1\nset = \"pair\"\nrepeat = 9\nevery_s = 1"));
  EXPECT_EQ(std::count(plan.alone.begin() + 400, plan.alone.end(), true), 120);
}

// Node 7 coordinates, every tenth node is a relay, and rack 0 is dead.
class KnownJob : public Knowledge {
 public:
  explicit KnownJob(const Plan& plan) : plan_(plan) {}
  [[nodiscard]] bool applies(Action action, uint32_t target) const override {
    const uint32_t node = hits_processes(action) ? plan_.node_of(target) : target;
    return node >= 10 || node == 7;
  }
  [[nodiscard]] bool is_member(uint32_t slot, uint32_t set) const override {
    return std::ranges::binary_search(plan_.first_members[set], slot);
  }
  [[nodiscard]] bool is_relay(uint32_t node) const override { return node % 10 == 7; }
  [[nodiscard]] std::optional<uint32_t> coordinator() const override { return 7; }

 private:
  const Plan& plan_;
};

Result<std::vector<uint32_t>> draw(const std::string& action, const std::string& keys) {
  const Plan plan = plan_with(event(action, keys));
  return draw_victims(plan, 0, KnownJob(plan));
}

TEST(Victims, AreThoseNamedToWhichTheEventApplies) {
  EXPECT_THAT(*draw("power_off", "nodes = [3, 40, 12]"), ElementsAre(12, 40));
  EXPECT_THAT(*draw("power_off", "racks = [0, 12]"), SizeIs(11));
  EXPECT_THAT(*draw("power_off", "which = \"all\""), SizeIs(121));
  EXPECT_THAT(*draw("power_off", "which = \"coordinator\""), ElementsAre(7));
  EXPECT_THAT(*draw("kill_process", "nodes = [10]"), ElementsAre(40, 41, 42, 43));
  EXPECT_FALSE(draw("power_off", "nodes = [3]"));
}

TEST(Victims, AreDrawnAmongTheNarrowed) {
  const std::string relays = "set = \"ocean\"\namong = \"relays\"\nexcluding = \"coordinator\"\n";
  EXPECT_THAT(*draw("kill_node", relays + "count = 4"), ElementsAre(17, 27, 37, 47));
  EXPECT_THAT(draw("kill_node", relays + "count = 5").error().message,
              HasSubstr("needs 5 victims and can apply to 4"));
  EXPECT_THAT(*draw("kill_node", relays + "count = 2\nexcept_racks = [1, 3]"), ElementsAre(27, 47));
  const auto cut = *draw("partition", "fraction = 0.1\nincluding = \"coordinator\"");
  EXPECT_THAT(cut, SizeIs(12));
  EXPECT_THAT(cut, Contains(7));
  const auto processes = *draw("kill_process", "count = 3\nset = \"ocean\"");
  EXPECT_THAT(processes, SizeIs(3));
  EXPECT_THAT(processes, Each(Lt(200)));
}

TEST(Random, ZipfFavoursTheFirst) {
  for (const double skew : {0.0, 1.0, 2.0}) {
    Random random(1);
    std::vector<double> counts(10);
    for (int draws = 0; draws < 100000; ++draws) ++counts.at(random.zipf(counts.size(), skew));
    const double expected = std::pow(2, skew);
    EXPECT_NEAR(counts[1] / counts[3], expected, expected * 0.1) << skew;
  }
}

}  // namespace
}  // namespace pset::drill
