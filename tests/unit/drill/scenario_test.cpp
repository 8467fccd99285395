#include <gmock/gmock.h>

#include <regex>
#include <set>

#include "plan/generate.hpp"
#include "sample_scenario.hpp"

namespace pset::drill {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::StartsWith;

std::string error_in(const std::string& text) {
  const auto scenario = parse_scenario(text, "s.toml");
  return scenario ? "no error" : scenario.error().message;
}

TEST(Scenario, ReadsAnEventWithAllItsKeys) {
  const Event cut = scenario_with(event("partition", R"(fraction = 0.25
set = "ocean"
among = "relays"
including = "coordinator"
one_way = "out"
from_nodes = [3, 129]
for_s = 0.5
over_s = 2
during = "agreement"
repeat = 3
every_s = 4.5)"))
                        .events.at(0);
  EXPECT_EQ(cut.origin, "s.toml:15");
  EXPECT_EQ(cut.victims.fraction, 0.25);
  EXPECT_EQ(cut.victims.set, 0);
  EXPECT_TRUE(cut.victims.relays);
  EXPECT_EQ(cut.victims.coordinator, Selector::Coordinator::kIncluded);
  EXPECT_EQ(cut.direction, Direction::kOut);
  EXPECT_THAT(cut.from_nodes, ElementsAre(3, 129));
  EXPECT_EQ(cut.lasts, 500ms);
  EXPECT_EQ(cut.over, 2s);
  EXPECT_EQ(cut.during, During::kAgreement);
  EXPECT_EQ(cut.every * cut.repeat, 13500ms);
}

TEST(Scenario, ErrorsNameTheFileLineAndKey) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"colour = 1", "s.toml:15: colour: unknown key"},
      {"layout = \"spiral\"", "s.toml:15: layout: \"spiral\" is not one of block"},
      {"sample = 3", "s.toml:15: sample: can't go with share"},
      {"share = 0.1", "s.toml:15: share:"},
      {"[[set]]\nname = \"ocean\"\nshare = 0.1", "s.toml:16: name: repeats"},
      {"[[set]]\nname = \"a b\"\nshare = 0.1", "s.toml:16: name:"},
      {"[[set]]\nname = \"ice\"\nshare = 0.6", "s.toml:17: share: the shares add up to 1.1"},
      {"[[set]]\nname = \"ice\"\nshare = nan", "s.toml:17: share: nan is out of range"},
      {"[[set]]\nname = \"u\"\nunion = [\"u\"]", "s.toml:17: union: no earlier [[set]]"},
      {"[[load]]\nop = \"change\"\nrate_per_s = 1", "s.toml:16: op: change needs"},
      {"[[load]]\nop = \"list\"", "s.toml:15: rate_per_s: is missing"},
      {"[event]\nat_s = 1", "s.toml:15: event: must be a list of tables"},
      {"[expect]\nmax_rounds = 1.5", "s.toml:16: max_rounds: must be a whole number"},
      {event("explode", ""), "s.toml:17: do: \"explode\" is not one of"},
      {event("power_off", ""), "s.toml:17: do: power_off needs one of racks"},
      {event("power_off", "racks = [13]"), "s.toml:18: racks: 13 is out of range (0 to 12)"},
      {event("power_off", "nodes = []"), "s.toml:18: nodes: must be a list of one or more"},
      {event("power_off", "count = 0"), "s.toml:18: count: 0 is out of range"},
      {event("power_off", "count = 1\nfor_s = 1"), "s.toml:19: for_s: unknown key for power_off"},
      {event("power_off", "nodes = [1]\nset = \"ocean\""), "s.toml:19: set: needs count or"},
      {event("pause_node", "count = 1"), "s.toml:15: for_s: is missing"},
      {event("degrade", "count = 1\nloss = 1.5"), "s.toml:19: loss: 1.5 is out of range"},
      {event("heal", "repeat = 31\nevery_s = 1"), "s.toml:18: repeat: the last one, at 31 s"},
      {event("heal", "during = \"rebuild\""), "s.toml:18: during: rebuild needs"},
      {event("storm", "set = \"ice\""), "s.toml:18: set: no earlier [[set]] is named \"ice\""},
  };
  for (const auto& [tail, message] : cases)
    EXPECT_THAT(error_in(kHead + tail), StartsWith(message));
  EXPECT_THAT(error_in(""), StartsWith("s.toml:1: duration_s: is missing"));
}

TEST(Scenario, TakesWindowsLineEndsAndAByteOrderMark) {
  EXPECT_EQ(error_in("\xEF\xBB\xBF" + std::regex_replace(kHead, std::regex("\n"), "\r\n")),
            "no error");
}

TEST(Scenario, MayNameANodeThatJoinsLater) {
  const std::string kill = event("kill_node", "nodes = [131]");
  EXPECT_NE(error_in(kHead + kill), "no error");
  EXPECT_EQ(error_in(kHead + kill + event("join", "count = 2")), "no error");
}

TEST(Scenario, ScalesNodesSparesAndRatesAndWrapsNumbers) {
  const Scenario full = scenario_with(
      "[[load]]\nop = \"latest\"\nrate_per_s = 50\n" + event("power_off", "racks = [1, 12]") +
      event("join", "count = 3") + event("kill_node", "nodes = [45, 131]"));
  const Scenario small = scaled(full, 20);
  EXPECT_EQ(small.cluster.spare_nodes, 20);
  EXPECT_DOUBLE_EQ(small.loads[0].rate_per_s, 10);
  EXPECT_THAT(small.events[0].victims.numbers, ElementsAre(1, 0));
  EXPECT_EQ(small.events[1].count, 3);
  EXPECT_THAT(small.events[2].victims.numbers, ElementsAre(5, 41));
  EXPECT_EQ(scaled(full, 200).cluster.spare_nodes, 60);
}

TEST(Generator, MakesValidScenariosOfEveryKind) {
  std::set<Action> actions;
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    const auto scenario = parse_scenario(generate_scenario(seed), "generated");
    ASSERT_TRUE(scenario) << "seed " << seed << ": " << scenario.error().message;
    ASSERT_TRUE(make_plan(*scenario)) << seed;
    EXPECT_GE(scenario->cluster.first_nodes(), 5);
    EXPECT_LE(scenario->all_nodes(), 250);
    uint32_t faults = 0;
    for (const Event& one : scenario->events) {
      actions.insert(one.action);
      faults += one.action <= Action::kDegrade && one.action != Action::kRestart ? 1 : 0;
      EXPECT_LE(one.at + one.over + one.lasts.value_or(0s), scenario->events.back().at) << seed;
    }
    EXPECT_GE(faults, 5) << seed;
    EXPECT_EQ(scenario->events.back().action, Action::kRestart);
  }
  EXPECT_EQ(actions.size(), kActionNames.size());
  EXPECT_EQ(generate_scenario(7), generate_scenario(7));
}

TEST(Generator, SpoilsUpToABareMinorityOfDisksAlsoDuringCuts) {
  uint32_t at_the_limit = 0;
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    const auto scenario = parse_scenario(generate_scenario(seed), "generated");
    ASSERT_TRUE(scenario) << seed;
    size_t lost = 0;
    Nanos cut_until{};
    bool during_cut = false;
    for (const Event& one : scenario->events) {
      if (one.action == Action::kPartition && one.lasts) cut_until = one.at + *one.lasts;
      if (one.disk != Disk::kEmpty && one.disk != Disk::kOld) continue;
      lost += one.victims.draws() ? one.victims.count : one.victims.numbers.size();
      during_cut |= one.at < cut_until;
    }
    const uint32_t nodes = scenario->cluster.first_nodes();
    EXPECT_LT(lost * 2, nodes) << seed;
    at_the_limit += during_cut && nodes >= 10 && (lost + 1) * 2 >= nodes ? 1 : 0;
  }
  EXPECT_GE(at_the_limit, 100);
}

}  // namespace
}  // namespace pset::drill
