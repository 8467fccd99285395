#include "report/report.hpp"

namespace pset::drill {
namespace {

std::string cell(const Json& entry, const char* key) {
  if (!entry.contains(key)) return "-";
  const Json& value = entry[key];
  return value.is_number_float() ? fmt::format("{:.1f}", value.get<double>()) : value.dump();
}

std::string row(std::string_view time, std::string_view action, const Json& entry) {
  std::string notes;
  if (entry.contains("max_messages")) {
    notes += fmt::format("  busiest daemon: {} messages", cell(entry, "max_messages"));
  }
  if (entry.value("refused", 0) > 0) notes += fmt::format("  {} refused", cell(entry, "refused"));
  if (entry.value("repaired_ms", 0.0) > entry.value("rebuilt_ms", 0.0) + 1) {
    notes += fmt::format("  {} ms from the death", cell(entry, "repaired_ms"));
  }
  if (entry.contains("held_ms")) notes += fmt::format("  held {} ms", cell(entry, "held_ms"));
  if (entry.value("outcome", "published") != "published") {
    notes += "  " + entry["outcome"].get<std::string>();
  }
  if (!entry.value("settled", true)) notes += "  not settled";
  return fmt::format("{:>8}  {:<13} {:>7} {:>9} {:>10} {:>8} {:>6} {:>11}{}\n", time, action,
                     cell(entry, "victims"), cell(entry, "view_ms"), cell(entry, "rebuilt_ms"),
                     cell(entry, "versions"), cell(entry, "rounds"), cell(entry, "answered_ms"),
                     notes);
}

std::string event_table(const Json& events) {
  if (events.empty()) return "";
  std::string text =
      "    at_s  do            victims   view_ms rebuilt_ms versions rounds answered_ms\n";
  for (const Json& event : events) {
    text += row(fmt::format("{:.3f}", event["at_s"].get<double>()), event["do"].get<std::string>(),
                event);
    if (event.contains("onset")) text += row("", "  its onset", event["onset"]);
  }
  return text;
}

std::string spread_lines(const Json& spread) {
  std::string text;
  for (const auto& [action, by_key] : spread.items()) {
    for (const auto& [key, values] : by_key.items()) {
      text += fmt::format("{} {} over {}: median {}, p99 {}, worst {}\n", action, key,
                          cell(values, "count"), cell(values, "median"), cell(values, "p99"),
                          cell(values, "worst"));
    }
  }
  return text;
}

std::string stage_lines(const Json& means) {
  std::string text;
  for (const auto& [action, stages] : means.items()) {
    std::vector<std::string> parts;
    for (const auto& stage : stages.items())
      parts.push_back(fmt::format("{} {}", stage.key(), cell(stages, stage.key().c_str())));
    text += fmt::format("{} mean stages_ms: {}\n", action, fmt::join(parts, ", "));
  }
  return text;
}

std::string machine_lines(const Json& report) {
  if (!report.contains("machines")) return "";
  const Json& lost = report["unrecorded_machines"];
  return fmt::format("{} machines, whose clocks are known to within {} ms{}\n",
                     cell(report, "machines"), cell(report, "skew_ms"),
                     lost.empty() ? "" : "; records lost on " + lost.dump());
}

std::string verdict(const Json& report) {
  std::string text;
  for (const Json& violation : report["violations"]) {
    text += fmt::format("VIOLATION {}: {}\n", violation["promise"].get<std::string>(),
                        violation["detail"].get<std::string>());
  }
  uint64_t count = 0;
  for (const Json& each : report["violation_counts"]) count += each.get<uint64_t>();
  if (const Json missed = report.value("missed_events", Json::array()); !missed.empty()) {
    text += fmt::format("MISSED: no machine made the occurrences {} happen\n", missed.dump());
  } else if (count == 0 && !report["passed"].get<bool>()) {
    return "FAILED: a publish could not be made to happen: it found too few members\n";
  }
  return text + fmt::format("{}: {} operations checked, {} violations, {} false evictions\n",
                            report["passed"].get<bool>() ? "PASSED" : "FAILED",
                            cell(report, "operations"), count, cell(report, "false_evictions"));
}

}  // namespace

std::string summarize(const Json& report) {
  const Json& daemons = report["daemons"];
  return fmt::format("{}: {} nodes, {} processes, {} OS processes, started in {} s\n",
                     report["name"].get<std::string>(), cell(report, "nodes"),
                     cell(report, "processes"), cell(report, "os_processes"),
                     report["startup_s"].dump()) +
         machine_lines(report) + event_table(report["events"]) + spread_lines(report["spread"]) +
         stage_lines(report["mean_stages_ms"]) +
         fmt::format(
             "daemons: at most {} MiB, {} peers and {} messages; CPU median {}%, most {}%; "
             "{} TCP retransmissions\n",
             cell(daemons, "max_memory_mib"), cell(daemons, "max_peers"),
             cell(daemons, "max_messages"), daemons["median_cpu_percent"].dump(),
             daemons["max_cpu_percent"].dump(), cell(report, "retransmissions")) +
         fmt::format("read back at the end: {} of {} versions\n",
                     cell(report["audit"], "versions_read_back"),
                     cell(report["audit"], "versions_seen")) +
         verdict(report);
}

}  // namespace pset::drill
