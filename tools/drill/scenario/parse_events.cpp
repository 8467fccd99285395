#include <algorithm>

#include "scenario/parse.hpp"

namespace pset::drill {
namespace {

constexpr uint32_t kMostRepeats = 100000;
const Section::Words kSelectors = {"racks", "nodes", "machines", "count", "fraction", "which"};
const Section::Words kNarrowers = {"set", "among", "including", "excluding", "except_racks"};

bool has_victims(Action action) { return action <= Action::kDegrade; }

Section::Words own_keys(Action action) {
  switch (action) {
    case Action::kPauseProcess:
    case Action::kPauseNode:
      return {"for_s"};
    case Action::kPowerOff:
      return {"declared"};
    case Action::kRestart:
      return {"disk"};
    case Action::kPartition:
      return {"one_way", "from_nodes", "carrier_lost", "for_s", "outside_s"};
    case Action::kDegrade:
      return {"loss",     "burst_ms",    "fsync_ms", "disk_full",
              "cpu_busy", "drop_probes", "for_s",    "outside_s"};
    case Action::kJoin:
      return {"count", "over_s"};
    case Action::kPublish:
      return {"set", "count"};
    case Action::kStorm:
      return {"set"};
    default:
      return {};
  }
}

void check_keys(const Section& section, Action action) {
  Section::Words keys = own_keys(action);
  keys.insert(keys.begin(), {"at_s", "do", "during", "repeat", "every_s"});
  if (has_victims(action)) {
    keys.insert(keys.end(), kSelectors.begin(), kSelectors.end());
    keys.insert(keys.end(), kNarrowers.begin(), kNarrowers.end());
    keys.emplace_back("over_s");
  }
  section.allow(keys, name_of(action));
}

std::optional<uint32_t> named_set(const Section& section, const Scenario& scenario) {
  const auto name = section.text("set");
  return name ? std::optional(find_set(scenario, section, "set", *name)) : std::nullopt;
}

void parse_timing(const Section& section, const Scenario& scenario, Event& event) {
  const double duration_s = to_seconds(scenario.duration);
  event.at = section.seconds("at_s", 0, duration_s).value_or(Nanos{});
  event.over = section.seconds("over_s", 0, duration_s).value_or(Nanos{});
  event.lasts = section.seconds("for_s", 1e-6, kLongestRunSeconds);
  event.outside = section.seconds("outside_s", 0, kLongestRunSeconds);
  if (event.outside) section.require({"machines", "for_s"});
  if (const auto during = section.choice("during", {"agreement", "rebuild"})) {
    event.during = *during == 0 ? During::kAgreement : During::kRebuild;
  }
  if (event.during == During::kRebuild && scenario.rebuilds.empty()) {
    section.refuse("during", "rebuild needs a [[rebuild]]");
  }
  event.repeat = section.integer("repeat", 1, kMostRepeats).value_or(1);
  if (event.repeat > 1) section.require({"every_s"});
  if (section.has("every_s")) section.require({"repeat"});
  event.every = section.seconds("every_s", 0, kLongestRunSeconds).value_or(Nanos{});
  const double last_s = to_seconds(event.at) + to_seconds(event.every) * (event.repeat - 1);
  if (last_s > duration_s + 1e-6) {
    section.refuse("repeat", fmt::format("the last one, at {:g} s, is after duration_s", last_s));
  }
}

void parse_narrowing(const Section& section, const Scenario& scenario, Selector& selector) {
  for (const std::string_view key : kNarrowers) {
    if (section.has(key) && !selector.draws()) section.refuse(key, "needs count or fraction");
  }
  selector.set = named_set(section, scenario);
  selector.relays = section.choice("among", {"relays"}).has_value();
  selector.except_racks =
      section.integers("except_racks", scenario.cluster.rack_of(scenario.all_nodes() - 1));
  if (const auto key = section.one_of({"including", "excluding"})) {
    std::ignore = section.choice(*key, {"coordinator"});
    selector.coordinator =
        key == "including" ? Selector::Coordinator::kIncluded : Selector::Coordinator::kExcluded;
  }
}

Selector parse_selector(const Section& section, const Scenario& scenario, Action action) {
  const uint32_t nodes = scenario.all_nodes();
  const auto key = section.one_of(kSelectors);
  Selector selector;
  if (key == "racks") {
    selector.kind = Selector::Kind::kRacks;
    selector.numbers = section.integers("racks", scenario.cluster.rack_of(nodes - 1));
  } else if (key == "nodes") {
    selector.kind = Selector::Kind::kNodes;
    selector.numbers = section.integers("nodes", nodes - 1);
  } else if (key == "machines") {
    selector.kind = Selector::Kind::kNodes;
    selector.machines = section.integers("machines", kMostNodes);
  } else if (key == "count") {
    const uint32_t each = hits_processes(action) ? scenario.cluster.processes_per_node : 1;
    selector.kind = Selector::Kind::kCount;
    selector.count = section.integer("count", 1, nodes * each).value_or(0);
  } else if (key == "fraction") {
    selector.kind = Selector::Kind::kFraction;
    selector.fraction = section.number("fraction", 1e-9, 1).value_or(0);
  } else if (key == "which") {
    selector.kind = Selector::Kind(section.choice("which", {"all", "coordinator"}).value_or(0));
  } else if (action != Action::kRestart && action != Action::kDegrade) {
    section.refuse("do",
                   fmt::format("{} needs one of {}", name_of(action), fmt::join(kSelectors, ", ")));
  }
  parse_narrowing(section, scenario, selector);
  return selector;
}

Limp parse_limp(const Section& section) {
  const Limp limp{section.number("loss", 0, 1).value_or(0),
                  from_seconds(section.number("fsync_ms", 0, 3.6e6).value_or(0) / 1000),
                  section.flag("disk_full").value_or(false),
                  section.flag("cpu_busy").value_or(false),
                  section.flag("drop_probes").value_or(false),
                  std::chrono::milliseconds(section.integer("burst_ms", 1, 100).value_or(0))};
  if (section.has("burst_ms")) section.require({"loss"});
  const Section::Words keys = {"loss", "fsync_ms", "disk_full", "cpu_busy", "drop_probes"};
  if (std::ranges::none_of(keys, [&](auto key) { return section.has(key); })) {
    section.refuse("do", fmt::format("degrade needs one of {}", fmt::join(keys, ", ")));
  }
  return limp;
}

// All but what depends on the number of nodes, which later joins add to.
Event parse_event(const Section& section, const Scenario& scenario) {
  section.require({"do"});
  Event event;
  event.origin = section.origin();
  event.action =
      Action(section.choice("do", {kActionNames.begin(), kActionNames.end()}).value_or(0));
  check_keys(section, event.action);
  section.require({"at_s"});
  parse_timing(section, scenario, event);
  switch (event.action) {
    case Action::kPauseProcess:
    case Action::kPauseNode:
      section.require({"for_s"});
      break;
    case Action::kPowerOff:
      event.declared = section.flag("declared").value_or(false);
      break;
    case Action::kRestart:
      event.disk = Disk(section.choice("disk", {"intact", "empty", "old", "torn"}).value_or(0));
      break;
    case Action::kPartition:
      if (const auto way = section.choice("one_way", {"in", "out"})) {
        event.direction = *way == 0 ? Direction::kIn : Direction::kOut;
      }
      event.carrier_lost = section.flag("carrier_lost").value_or(false);
      if (event.carrier_lost && (section.has("one_way") || section.has("from_nodes"))) {
        section.refuse("carrier_lost", "cuts a node off from all, both ways");
      }
      break;
    case Action::kDegrade:
      event.limp = parse_limp(section);
      break;
    case Action::kJoin:
      event.count = section.integer("count", 1, (kMostNodes - scenario.all_nodes()) / event.repeat)
                        .value_or(1);
      break;
    case Action::kPublish:
      event.count = section.integer("count", 1, scenario.cluster.working_processes()).value_or(1);
      [[fallthrough]];
    case Action::kStorm:
      section.require({"set"});
      event.set = named_set(section, scenario).value_or(0);
      break;
    default:
      break;
  }
  return event;
}

}  // namespace

void parse_events(const std::vector<Section>& sections, Scenario& scenario) {
  for (const Section& section : sections) scenario.events.push_back(parse_event(section, scenario));
  for (size_t index = 0; index < sections.size(); ++index) {
    Event& event = scenario.events[index];
    if (!has_victims(event.action)) continue;
    event.victims = parse_selector(sections[index], scenario, event.action);
    event.from_nodes = sections[index].integers("from_nodes", scenario.all_nodes() - 1);
  }
}

}  // namespace pset::drill
