#include "report/events.hpp"

#include "directory/repair_stages.hpp"
#include "report/bursts.hpp"
#include "report/repairs.hpp"

namespace pset::drill {
namespace {

Json figures(const Burst& burst) {
  Json json;
  if (burst.viewed)
    json["view_ms"] = to_milliseconds(std::max(*burst.viewed - burst.last, Nanos{}));
  if (burst.rebuilt && !burst.rebuild_overdue) {
    json["rebuilt_ms"] = to_milliseconds(std::max(*burst.rebuilt - burst.last, Nanos{}));
    json["rebuilt_from_first_ms"] = to_milliseconds(*burst.rebuilt - burst.first);
  }
  json["versions"] = burst.versions;
  json["rounds"] = burst.rounds;
  json["settled"] = burst.settled();
  return json;
}

// Only reads after a power cut can show what it has lost, so a run without any must not pass.
bool stays_down_after_power_cut(const Evidence& evidence, const Burst& burst) {
  const auto cuts_power = [&](const Strike& strike) {
    return strike.action == Action::kPowerOff && burst.occurrences.contains(strike.occurrence);
  };
  const auto had_quorum = [](const Call& call) { return call.op == Op::kLatest && call.ok(); };
  return !burst.viewed && std::ranges::any_of(evidence.history.strikes, cuts_power) &&
         std::ranges::none_of(evidence.calls_ended_from(burst.last), had_quorum);
}

void check_burst(const Evidence& evidence, const Burst& burst, Findings& findings) {
  const Expectations& expect = evidence.job.expect;
  const std::string title = "the burst at " + evidence.when(burst.first);
  if (expect.max_versions && burst.versions > *expect.max_versions) {
    findings.add("max_versions", "{} made {} versions, over {}", title, burst.versions,
                 *expect.max_versions);
  }
  if (expect.max_rounds && burst.rounds > *expect.max_rounds) {
    findings.add("max_rounds", "{} took {} rounds, over {}", title, burst.rounds,
                 *expect.max_rounds);
  }
  if (!burst.has_majority) return;
  const Nanos settled =
      burst.settled() ? std::max(burst.viewed, burst.rebuilt).value_or(Nanos{}) : burst.end;
  const Nanos taken = settled - burst.last;
  const char* verb = burst.settled() ? "settled" : "had not settled";
  if (expect.agreed_within && taken > *expect.agreed_within) {
    findings.add("agreed_within_s", "{} {} {:.3f} s after its last strike, over {:g} s", title,
                 verb, to_seconds(taken), to_seconds(*expect.agreed_within));
  } else if (!burst.viewed && taken > kCatchUpLimit) {
    // Dead processes stay in the view until their node's timeout.
    if (taken < evidence.job.cluster.node_timeout * 2) return;
    findings.add("catch_up", "{} {} {:.3f} s after its last strike", title, verb,
                 to_seconds(taken));
  } else if (stays_down_after_power_cut(evidence, burst)) {
    findings.add("catch_up", "{} left the job down until the end, {:.3f} s after its last strike",
                 title, to_seconds(taken));
  }
}

void add_storm(const Evidence& evidence, const Strike& storm, Json& entry) {
  uint64_t answered = 0;
  uint64_t refused = 0;
  std::optional<Nanos> last;
  for (const Call& call : evidence.calls_ended_from(storm.time - evidence.job.skew)) {
    if (call.op != Op::kLatest || call.tag != storm.occurrence + 1) continue;
    (call.ok() ? answered : refused) += call.count;
    if (evidence.timeline.is_connected(call.slot, storm.time, call.end)) last = call.end;
  }
  entry["victims"] = answered + refused;
  entry["refused"] = refused;
  if (last) entry["answered_ms"] = to_milliseconds(*last - storm.time);
  uint64_t busiest = 0;
  for (const Usage& usage : evidence.history.usages) {
    if (usage.occurrence == storm.occurrence) busiest = std::max(busiest, usage.messages);
  }
  entry["max_messages"] = busiest;
}

void add_publish(const Evidence& evidence, uint32_t occurrence, Json& entry) {
  const Attempts* last = nullptr;
  for (const auto& [id, attempts] : evidence.proposals) {
    if (attempts.proposal->occurrence != occurrence) continue;
    if (last == nullptr || attempts.proposal->time > last->proposal->time) last = &attempts;
  }
  pset_status status = PSET_CONFLICT;  // no change could even be put together
  if (last != nullptr)
    status = last->last != nullptr ? pset_status(last->last->status) : PSET_UNKNOWN;
  entry["victims"] = status == PSET_OK ? last->proposal->edits.size() : 0;
  const bool refused =
      status == PSET_CONFLICT || status == PSET_BAD_ARGUMENT || status == PSET_NOT_FOUND;
  entry["outcome"] = status == PSET_OK          ? "published"
                     : last == nullptr          ? "impossible"
                     : refused                  ? "refused"
                     : status == PSET_NO_QUORUM ? "no_quorum"
                                                : "unknown";
}

// The log has the coordinator's stages, and the processes' calls give the two ends.
void add_stages(const Strike& strike, const Repairs::End& end, Json& entry) {
  Json stages;
  Nanos other = end.first - strike.time;
  for (size_t stage = 0; stage < RepairStages::kStages; ++stage) {
    const Nanos time = stage < end.logged->stages.size() ? end.logged->stages[stage] : Nanos{};
    stages[RepairStages::kNames.at(stage)] = to_milliseconds(time);
    other = std::max(other - time, Nanos{});
  }
  stages["release"] = to_milliseconds(end.last - end.first);
  stages["other"] = to_milliseconds(other);
  entry["stages_ms"] = std::move(stages);
  if (end.logged->slowest) entry["slowest_node"] = *end.logged->slowest;
}

// From each death itself, whatever else strikes meanwhile.
void add_repairs(const Evidence& evidence, const Repairs& repairs,
                 const std::vector<const Strike*>& strikes, Json& entry, Findings& findings) {
  const std::optional<Nanos>& limit = evidence.job.expect.agreed_within;
  for (const Strike* strike : strikes) {
    const std::optional<Repairs::End> end = repairs.end_of(*strike);
    if (!end) continue;
    const Nanos taken = end->last - strike->time;
    if (end->logged != nullptr && to_milliseconds(taken) > entry.value("repaired_ms", 0.0))
      add_stages(*strike, *end, entry);
    entry["repaired_ms"] = std::max(entry.value("repaired_ms", 0.0), to_milliseconds(taken));
    if (limit && taken > *limit && evidence.timeline.has_majority(strike->time, end->last)) {
      findings.add("agreed_within_s", "the death at {} was repaired after {:.3f} s, over {:g} s",
                   evidence.when(strike->time), to_seconds(taken), to_seconds(*limit));
    }
  }
}

Json describe(const Evidence& evidence, const std::vector<const Strike*>& strikes) {
  const Strike& first = *strikes.front();
  std::set<uint32_t> victims;
  for (const Strike* strike : strikes)
    victims.insert(strike->victims.begin(), strike->victims.end());
  Json entry = {{"do", name_of(first.action)},
                {"at_s", std::round(to_milliseconds(first.time - evidence.job.start)) / 1000},
                {"victims", victims.size()}};
  if (first.action == Action::kStorm) {
    add_storm(evidence, first, entry);
  } else if (first.action == Action::kPublish) {
    add_publish(evidence, first.occurrence, entry);
  } else if (!victims.empty()) {
    entry[hits_processes(first.action) ? "victim_slots" : "victim_nodes"] =
        format_ranges(to_runs(std::vector(victims.begin(), victims.end())));
  }
  if (first.held > Nanos{}) entry["held_ms"] = to_milliseconds(first.held);
  return entry;
}

// An occurrence is in several bursts if the job settled before its `for_s` was over.
// It shows the last one's times, the largest counts, and the first one's figures as its onset.
void add_burst(const Burst& burst, size_t number, Json& entry) {
  Json shown = figures(burst);
  if (entry.contains("burst")) {
    for (const char* key : {"versions", "rounds"}) shown[key] = std::max(shown[key], entry[key]);
  }
  shown["burst"] = number;
  entry.update(shown);
}

}  // namespace

double to_milliseconds(Nanos time) {
  return std::round(static_cast<double>(time.count()) / 1e3) / 1e3;
}

Json report_events(const Evidence& evidence, Findings& findings) {
  std::map<uint32_t, std::vector<const Strike*>> strikes;
  for (const Strike& strike : evidence.history.strikes)
    strikes[strike.occurrence].push_back(&strike);
  std::map<uint32_t, Json> entries;
  const Repairs repairs(evidence);
  for (const auto& [occurrence, own] : strikes) {
    add_repairs(evidence, repairs, own, entries[occurrence] = describe(evidence, own), findings);
  }

  const std::vector<Burst> bursts = find_bursts(evidence);
  std::map<uint32_t, size_t> onsets;
  for (size_t number = 0; number < bursts.size(); ++number) {
    check_burst(evidence, bursts[number], findings);
    for (const uint32_t occurrence : bursts[number].occurrences) {
      add_burst(bursts[number], number, entries[occurrence]);
      const size_t onset = onsets.try_emplace(occurrence, number).first->second;
      if (onset != number) entries[occurrence]["onset"] = figures(bursts[onset]);
    }
  }
  std::vector<Json> events;
  events.reserve(entries.size());
  for (auto& [occurrence, entry] : entries) events.push_back(std::move(entry));
  // Outages that the plan did not know of are numbered last.
  if (evidence.job.machines > 1) {
    std::ranges::stable_sort(events, {},
                             [](const Json& event) { return event["at_s"].get<double>(); });
  }
  return events;
}

}  // namespace pset::drill
