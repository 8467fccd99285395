#include "report/report.hpp"

#include "report/bursts.hpp"
#include "report/events.hpp"

namespace pset::drill {
namespace {

double rounded(double value) { return std::round(value * 1000) / 1000; }

// By nearest rank; 0 for no values.
double percentile(std::vector<double> values, double fraction) {
  if (values.empty()) return 0;
  std::ranges::sort(values);
  const auto rank = static_cast<size_t>(std::ceil(fraction * static_cast<double>(values.size())));
  return values[std::max<size_t>(rank, 1) - 1];
}

uint64_t count_operations(const History& history) {
  uint64_t count = 0;
  for (const Call& call : history.calls) {
    if (call.op != Op::kBirth && call.op != Op::kLeave && call.op != Op::kArrive)
      count += call.count;
  }
  return count;
}

// Scratch sets are deleted, and so are left out.
Json report_audit(const Evidence& evidence) {
  size_t seen = 0;
  for (uint32_t set = 0; set < evidence.versions.size(); ++set) {
    if (evidence.job.sets[set].kind != SetKind::kScratch) seen += evidence.versions[set].size();
  }
  std::set<std::pair<uint32_t, uint64_t>> read_back;
  for (const Call& call : evidence.calls_ended_from(evidence.job.end - evidence.job.skew)) {
    if (call.op == Op::kAudit && call.ok()) read_back.emplace(call.set, call.version);
  }
  return {{"versions_seen", seen}, {"versions_read_back", read_back.size()}};
}

Json report_daemons(const History& history) {
  Usage most;
  std::vector<double> cpu_percents;
  for (const Usage& usage : history.usages) {
    if (usage.occurrence) continue;
    most.memory_kib = std::max(most.memory_kib, usage.memory_kib);
    most.peers = std::max(most.peers, usage.peers);
    most.messages = std::max(most.messages, usage.messages);
    cpu_percents.push_back(100 * to_seconds(usage.cpu) /
                           to_seconds(std::max(usage.span, Nanos(1))));
  }
  return {{"max_memory_mib", rounded(static_cast<double>(most.memory_kib) / 1024)},
          {"max_peers", most.peers},
          {"median_cpu_percent", rounded(percentile(cpu_percents, 0.5))},
          {"max_cpu_percent", rounded(percentile(cpu_percents, 1))},
          {"max_messages", most.messages}};
}

// For each kind of event that happened more than once, the spread of its figures. A burst counts
// once.
Json report_spread(const Json& events) {
  std::map<std::string, std::map<std::string, std::vector<double>>> values;
  std::set<std::pair<std::string, size_t>> bursts;
  for (const Json& event : events) {
    if (event.contains("repaired_ms"))
      values[event["do"]]["repaired_ms"].push_back(event["repaired_ms"]);
    if (event.contains("burst") && !bursts.emplace(event["do"], event["burst"]).second) continue;
    for (const char* key : {"view_ms", "rebuilt_ms", "answered_ms", "max_messages"}) {
      // It counts from a burst's last strike, which may be a stall long after the death.
      if (key == std::string_view("rebuilt_ms") && event.contains("repaired_ms")) continue;
      if (event.contains(key)) values[event["do"]][key].push_back(event[key]);
    }
  }
  Json spread = Json::object();
  for (const auto& [action, by_key] : values) {
    for (const auto& [key, list] : by_key) {
      if (list.size() < 2) continue;
      spread[action][key] = {{"count", list.size()},
                             {"median", percentile(list, 0.5)},
                             {"p99", percentile(list, 0.99)},
                             {"worst", percentile(list, 1)}};
    }
  }
  return spread;
}

// For each kind of event. They are means, so that they add up to the mean of `repaired_ms`.
Json report_stages(const Json& events) {
  std::map<std::string, std::vector<Json>> repairs;
  for (const Json& event : events) {
    if (event.contains("stages_ms")) repairs[event["do"]].push_back(event["stages_ms"]);
  }
  Json means = Json::object();
  for (const auto& [action, list] : repairs) {
    for (const auto& stage : list.front().items()) {
      double sum = 0;
      for (const Json& stages : list) sum += stages[stage.key()].get<double>();
      means[action][stage.key()] = rounded(sum / static_cast<double>(list.size()));
    }
  }
  return means;
}

uint64_t count_retransmissions(const History& history) {
  uint64_t count = 0;
  for (const Usage& usage : history.usages) count += usage.retransmissions;
  return count;
}

uint32_t count_elections(const History& history) {
  std::set<uint64_t> terms;
  for (const Sample& sample : history.samples) {
    if (sample.term != 0) terms.insert(sample.term);
  }
  return std::max<size_t>(terms.size(), 1) - 1;
}

// Of 'latest', to processes that were on the majority's side throughout the call.
uint32_t count_refusals(const Evidence& evidence) {
  uint32_t count = 0;
  for (const Call& call : evidence.history.calls) {
    const bool refused = call.op == Op::kLatest && !call.ok() && call.status != PSET_EVICTED;
    if (refused && evidence.timeline.is_connected(call.slot, call.begin, call.end))
      count += call.count;
  }
  return count;
}

uint32_t expect_at_most(const char* key, std::optional<uint32_t> most, uint32_t count,
                        Findings& findings) {
  if (most && count > *most) findings.add(key, "there were {}, over {}", count, *most);
  return count;
}

Json report_violations(const Findings& findings) {
  Json list = Json::array();
  for (const Violation& violation : findings.kept()) {
    list.push_back({{"promise", violation.promise}, {"detail", violation.detail}});
  }
  return list;
}

}  // namespace

Report judge(const History& history) {
  const Evidence evidence(history);
  const Job& job = history.job;
  Findings findings = check_promises(evidence);
  Json events = report_events(evidence, findings);
  const uint32_t elections =
      expect_at_most("max_elections", job.expect.max_elections, count_elections(history), findings);
  if (const uint32_t least = job.expect.min_elections.value_or(0); elections < least)
    findings.add("min_elections", "there were {}, under {}", elections, least);
  const uint32_t refusals =
      expect_at_most("max_refusals", job.expect.max_refusals, count_refusals(evidence), findings);
  const auto impossible = [](const Json& event) {
    return event.value("outcome", "") == "impossible";
  };
  const int exit_code = !findings.kept().empty()                                         ? 1
                        : std::ranges::any_of(events, impossible) || !job.missed.empty() ? 2
                                                                                         : 0;
  const auto false_evictions = findings.counts().find(kFalseEviction);

  Json json = {{"name", job.name},
               {"seed", job.seed},
               {"passed", exit_code == 0},
               {"nodes", job.nodes_run},
               {"processes", job.nodes_run * job.cluster.processes_per_node},
               {"os_processes", job.nodes_run + job.hosts_run},
               {"hosts", job.hosts_run},
               {"startup_s", rounded(to_seconds(job.ready - job.launched))}};
  if (const auto met = first_meetings_end(evidence)) {
    json["first_meeting_s"] = rounded(to_seconds(*met - job.daemons_up));
  }
  if (job.machines > 1) {
    json["machines"] = job.machines;
    json["skew_ms"] = to_milliseconds(job.skew);
    json["unrecorded_machines"] = job.unrecorded;
    json["missed_events"] = job.missed;
  }
  json["audit"] = report_audit(evidence);
  json["operations"] = count_operations(history);
  json["elections"] = elections;
  json["refusals"] = refusals;
  json["retransmissions"] = count_retransmissions(history);
  json["violations"] = report_violations(findings);
  json["violation_counts"] = findings.counts();
  json["false_evictions"] =
      false_evictions == findings.counts().end() ? 0 : false_evictions->second;
  json["spread"] = report_spread(events);
  json["mean_stages_ms"] = report_stages(events);
  json["events"] = std::move(events);
  json["daemons"] = report_daemons(history);
  return {std::move(json), exit_code};
}

}  // namespace pset::drill
