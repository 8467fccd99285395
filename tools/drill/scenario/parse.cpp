#include "scenario/parse.hpp"

#include <algorithm>

#include "agreement/entry.hpp"
#include "base/arp.hpp"
#include "base/files.hpp"
#include "directory/layout.hpp"

namespace pset::drill {
namespace {

constexpr uint32_t kMostCopies = 10000;
constexpr uint32_t kMostProcessesPerNode = 1024;

ClusterSpec parse_cluster(const Section& section) {
  section.allow({"nodes", "spare_nodes", "processes_per_node", "nodes_per_rack", "node_timeout_s",
                 "process_timeout_s", "arp_wait_s", "checks"},
                "[cluster]");
  section.require({"nodes"});
  const Settings defaults;
  ClusterSpec cluster;
  cluster.nodes = section.integer("nodes", 1, kMostNodes).value_or(0);
  cluster.spare_nodes = section.integer("spare_nodes", 0, kMostNodes - cluster.nodes).value_or(0);
  const uint32_t most = std::min(kMostProcessesPerNode, kMaxProcesses / 2 / cluster.first_nodes());
  cluster.processes_per_node = section.integer("processes_per_node", 1, most).value_or(1);
  cluster.nodes_per_rack = section.integer("nodes_per_rack", 1, kMostNodes).value_or(1);
  cluster.node_timeout =
      section.seconds("node_timeout_s", 0.2, 86400).value_or(defaults.node_timeout);
  cluster.process_timeout =
      section.seconds("process_timeout_s", 0.1, 86400).value_or(defaults.process_timeout);
  // A job on loopback would choose none, but the drill stands for a job on a real network.
  cluster.arp_wait = section.seconds("arp_wait_s", 0, 86400).value_or(kArpRetry);
  cluster.checks = section.flag("checks").value_or(false);
  return cluster;
}

std::vector<uint32_t> find_sets(const Scenario& scenario, const Section& section,
                                std::string_view key) {
  std::vector<uint32_t> sets;
  for (const std::string& name : section.texts(key)) {
    const uint32_t set = find_set(scenario, section, key, name);
    if (std::ranges::count(sets, set) > 0) section.refuse(key, fmt::format("repeats {:?}", name));
    sets.push_back(set);
  }
  return sets;
}

SetSpec parse_set(const Section& section, const Scenario& scenario) {
  section.allow({"name", "share", "sample", "union", "layout", "on_failure", "copies"}, "[[set]]");
  section.require({"name"});
  const auto kind = section.one_of({"share", "sample", "union"});
  if (!kind) section.refuse("share", "is missing: a set needs share, sample or union");

  SetSpec set;
  set.name = section.text("name").value_or("");
  set.shrinks = section.choice("on_failure", {"replace", "shrink"}) == 1;
  if (kind == "share") {
    set.share = section.number("share", 1e-9, 1).value_or(0);
    set.placement = Placement(section.choice("layout", {"block", "striped", "random"}).value_or(0));
  } else if (kind == "sample") {
    section.allow({"name", "sample", "on_failure", "copies"}, "a sample set");
    set.kind = SetKind::kSample;
    set.sample = section.integer("sample", 1, scenario.cluster.working_processes()).value_or(0);
  } else {
    section.allow({"name", "union", "copies"}, "a union");
    set.kind = SetKind::kUnion;
    set.parents = find_sets(scenario, section, "union");
  }
  return set;
}

void add_set(const Section& section, SetSpec set, Scenario& scenario) {
  if (const auto valid = check_name(set.name); !valid) {
    section.refuse("name", valid.error().message);
  }
  double shared_out = set.share;
  for (const SetSpec& other : scenario.sets) {
    if (other.name == set.name) section.refuse("name", fmt::format("repeats {:?}", set.name));
    shared_out += other.share;
  }
  if (shared_out > 1 + 1e-6) {
    section.refuse("share", fmt::format("the shares add up to {:.4g}, over 1", shared_out));
  }
  scenario.sets.push_back(std::move(set));
}

void parse_sets(const Section& top, Scenario& scenario) {
  for (const Section& section : top.tables("set")) {
    const SetSpec set = parse_set(section, scenario);
    const auto copies = section.integer("copies", 1, kMostCopies);
    for (int64_t number = 0; number < copies.value_or(1); ++number) {
      SetSpec copy = set;
      if (copies) copy.name += fmt::format(".{}", number);
      add_set(section, std::move(copy), scenario);
    }
  }
  if (scenario.sets.empty()) top.refuse("set", "is missing: a scenario needs a [[set]]");
}

Load parse_load(const Section& section, const Scenario& scenario) {
  section.allow({"op", "rate_per_s", "zipf", "from_s", "until_s"}, "[[load]]");
  section.require({"op", "rate_per_s"});
  Load load;
  load.op = LoadOp(
      section.choice("op", {"latest", "exact", "list", "change", "create_delete"}).value_or(0));
  load.rate_per_s = section.number("rate_per_s", 0, 1e7).value_or(0);
  load.zipf = section.number("zipf", 0, 100).value_or(0);
  load.from = section.seconds("from_s", 0, to_seconds(scenario.duration)).value_or(Nanos{});
  load.until = section.seconds("until_s", to_seconds(load.from), kLongestRunSeconds)
                   .value_or(scenario.duration);
  if (load.op == LoadOp::kChange &&
      std::ranges::count(scenario.sets, SetKind::kSample, &SetSpec::kind) == 0) {
    section.refuse("op", "change needs a set with sample");
  }
  return load;
}

Expectations parse_expectations(const Section& section, const Scenario& scenario) {
  section.allow({"max_versions", "max_rounds", "agreed_within_s", "max_elections", "max_refusals",
                 "evict_only_killed", "may_evict_nodes", "min_elections"},
                "[expect]");
  return {section.integer("max_versions", 0, UINT32_MAX),
          section.integer("max_rounds", 0, UINT32_MAX),
          section.seconds("agreed_within_s", 0, kLongestRunSeconds),
          section.integer("max_elections", 0, UINT32_MAX),
          section.integer("max_refusals", 0, UINT32_MAX),
          section.flag("evict_only_killed").value_or(section.has("may_evict_nodes")),
          section.integers("may_evict_nodes", scenario.all_nodes() - 1),
          section.integer("min_elections", 0, UINT32_MAX)};
}

Scenario parse_document(const Section& top, const std::string& file) {
  top.allow({"name", "seed", "duration_s", "cluster", "set", "rebuild", "load", "event", "expect"},
            "a scenario");
  top.require({"duration_s", "cluster"});
  Scenario scenario;
  scenario.name = top.text("name").value_or(std::filesystem::path(file).stem());
  scenario.seed = top.integer("seed", 0, INT64_MAX).value_or(0);
  scenario.duration = top.seconds("duration_s", 0.001, kLongestRunSeconds).value_or(Nanos{});
  if (const auto cluster = top.table("cluster")) scenario.cluster = parse_cluster(*cluster);
  parse_sets(top, scenario);
  for (const Section& section : top.tables("rebuild")) {
    section.allow({"sets"}, "[[rebuild]]");
    section.require({"sets"});
    scenario.rebuilds.push_back(find_sets(scenario, section, "sets"));
  }
  if (scenario.cluster.checks && scenario.rebuilds.size() != 1) {
    top.table("cluster")->refuse("checks", "needs exactly one [[rebuild]]");
  }
  for (const Section& section : top.tables("load")) {
    scenario.loads.push_back(parse_load(section, scenario));
  }
  parse_events(top.tables("event"), scenario);
  if (const auto expect = top.table("expect"))
    scenario.expect = parse_expectations(*expect, scenario);
  return scenario;
}

// The key on a line that is not valid TOML, as far as one can be made out.
std::string key_on_line(std::string_view text, size_t line) {
  for (; line > 1 && text.find('\n') != std::string_view::npos; --line) {
    text.remove_prefix(text.find('\n') + 1);
  }
  text.remove_prefix(std::min(text.find_first_not_of(" \t["), text.size()));
  const std::string_view key =
      text.substr(0, text.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_"));
  return key.empty() ? "syntax" : std::string(key);
}

}  // namespace

uint32_t find_set(const Scenario& scenario, const Section& section, std::string_view key,
                  const std::string& name) {
  const auto found = std::ranges::find(scenario.sets, name, &SetSpec::name);
  if (found == scenario.sets.end()) {
    section.refuse(key, fmt::format("no earlier [[set]] is named {:?}", name));
  }
  return found - scenario.sets.begin();
}

Result<Scenario> parse_scenario(std::string_view text, const std::string& file) {
  try {
    const toml::table document = toml::parse(text, file);
    return parse_document(Section(document, file), file);
  } catch (const toml::parse_error& error) {
    const size_t line = error.source().begin.line;
    return fail(PSET_BAD_ARGUMENT, "{}:{}: {}: {}", file, line, key_on_line(text, line),
                error.description());
  } catch (const InvalidScenario& error) {
    return fail(PSET_BAD_ARGUMENT, "{}", error.what());
  }
}

Result<Scenario> read_scenario(const std::filesystem::path& file) {
  return read_text_file(file).and_then(
      [&](const std::string& text) { return parse_scenario(text, file); });
}

}  // namespace pset::drill
