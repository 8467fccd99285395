#include "cli/commands/status_slow_nodes.hpp"

#include "cli/words.hpp"

namespace pset::cli {

Json describe_slow_nodes(const admin::Status& status) {
  Json nodes = Json::array();
  const auto add = [&](const WorldState& world) {
    if (!world.current) return;
    for (const auto& [node, spell] : world.speeds.slow) {
      if (node.value >= status.roster.size()) continue;
      nodes.push_back({{"node", node.value},
                       {"host", status.roster[node.value].host.name},
                       {"world", world.set.name},
                       {"since", format_time(spell.since)},
                       {"percent", spell.slowness.percent},
                       {"why", spell.slowness.describe()}});
    }
  };
  if (!status.declares_worlds) {
    add(status.world);
    return nodes;
  }
  for (const WorldRecord& world : status.worlds) {
    if (!world.end) add(world.state);
  }
  return nodes;
}

std::vector<std::string> render_slow_nodes(const Json& nodes) {
  std::vector<std::string> lines;
  for (const Json& slow : nodes) {
    lines.push_back(fmt::format("node {} ({}) in {}, since {}: {}", text_of(slow["node"]),
                                text_of(slow["host"]), text_of(slow["world"]),
                                text_of(slow["since"]), text_of(slow["why"])));
    if (lines.size() < NodeSpeeds::kMaxNamed) continue;
    lines.emplace_back("others may be slow too");
    break;
  }
  return lines;
}

}  // namespace pset::cli
