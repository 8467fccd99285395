#include "cli/world_list.hpp"

#include <algorithm>
#include <array>
#include <csignal>

#include "cli/observer.hpp"
#include "cli/words.hpp"
#include "directory/world_outcome.hpp"

namespace pset::cli {
namespace {

// By WorldPhase.
constexpr std::array kPhases{"starting", "running",  "restarting", "hung",   "short",
                             "flushing", "finished", "failed",     "stopped"};

}  // namespace

const char* to_text(WorldPhase phase) { return kPhases.at(static_cast<size_t>(phase)); }

WorldPhase phase_of(const WorldRecord& world, bool job_has_ended, bool is_short) {
  using enum WorldPhase;
  if (world.end && world.flush.owes()) return job_has_ended ? kStopped : kFlushing;
  if (world.end) return world.end->status == 0 ? kFinished : kFailed;
  if (job_has_ended) return kStopped;
  if (is_short && !world.state.lacks_nodes) return kShort;
  if (world.state.set.name.empty()) return kStarting;
  if (!world.state.current) return kRestarting;
  return world.state.hung ? kHung : kRunning;
}

std::optional<End> end_of(const WorldRecord& world, const std::optional<End>& job) {
  if (world.end || !job) return outcome_of(world, job.has_value());
  const bool is_cut_off = job->status == 0 && !world.terms.service;
  return End{is_cut_off ? 128 + SIGTERM : job->status, "the job ended first: " + job->reason};
}

std::string explain_end(const WorldRecord& world) {
  const End& end = world.end.value();
  return fmt::format("{} {} with status {}: {}", world.name(),
                     end.status == 0 ? "finished" : "failed", end.status, end.reason);
}

bool answers_to(const WorldRecord& world, const std::string& name) {
  return world.name() == name ||
         (!name.empty() && world.terms.group == name && world.name().starts_with(name + '.'));
}

Failure no_declared_worlds() {
  return {PSET_BAD_ARGUMENT, "this job declares no worlds; its layout needs a [[world]] for that"};
}

Failure unknown_world(const std::string& name, const std::vector<WorldRecord>& worlds) {
  std::vector<std::string> names;
  for (const WorldRecord& world : worlds) {
    if (answers_to(world, name))
      return {PSET_NOT_FOUND, "{} has copies; name one of them, such as {}", name, world.name()};
    names.push_back(world.name());
  }
  return unknown_name("world", name, names);
}

admin::Status latest_worlds(const Daemon& daemon) {
  try {
    if (!daemon.status.ended && !daemon.status.ending) std::ignore = Observer(daemon).latest();
  } catch (const Failure& failure) {
    if (failure.status() != PSET_ENDED) throw;
  }
  return must(admin::call(daemon.dir, admin::GetStatus{.worlds = true}));
}

const WorldRecord& world_in(const admin::Status& status, const std::string& name) {
  const auto found = std::ranges::find(status.worlds, name, &WorldRecord::name);
  if (found == status.worlds.end()) throw unknown_world(name, status.worlds);
  return *found;
}

Json describe_world(const WorldRecord& world, const WorldPlace& place, bool job_has_ended,
                    const std::optional<End>& job) {
  const WorldState& state = world.state;
  const std::optional<End> end = end_of(world, job);
  const bool has_progress = state.reports != 0 && !world.end && !job_has_ended;
  Json row{{"name", world.name()},
           {"state", to_text(phase_of(world, job_has_ended, !place.vacant.empty()))},
           {"ranks", place.ranks != 0 ? place.ranks : world.ranks},
           {"vacant", place.vacant},
           {"service", world.terms.service},
           {"restarts", state.restarts},
           {"checkpoint", world.checkpoint ? Json(world.checkpoint->value) : Json()},
           {"progress_age_s",
            has_progress ? Json(seconds_since(state.reported_at - state.quiet)) : Json()},
           {"status", end ? Json(end->status) : Json()},
           {"reason", end ? Json(end->reason) : Json()}};
  if (place.nodes) row["nodes"] = ranges_of(*place.nodes);
  return row;
}

std::string table_of_worlds(const Json& rows) {
  std::vector<std::string> keys{"name",       "state",    "ranks", "restarts",
                                "checkpoint", "progress", "status"};
  if (!rows.empty() && rows[0].contains("nodes")) keys.insert(keys.begin() + 3, "nodes");
  Json cells = rows;
  for (Json& row : cells) {
    const Json age = row["progress_age_s"];
    row["progress"] = age.is_null() ? "" : clock_text(age) + " ago";
    if (row.contains("nodes")) row["nodes"] = abridged(row["nodes"]);
    if (row["state"] == "failed")
      row["status"] =
          fmt::format("{}: {}", text_of(row["status"]), row["reason"].get<std::string>());
  }
  return table(cells, keys);
}

std::string count_by_state(const Json& rows, std::string_view named_state) {
  std::vector<std::string> counts;
  for (const char* state : kPhases) {
    std::vector<std::string> names;
    for (const Json& row : rows) {
      if (row["state"] == state) names.push_back(row["name"]);
    }
    if (names.empty()) continue;
    counts.push_back(fmt::format("{} {}", names.size(), state));
    if (state == named_state) counts.back() += fmt::format(" ({})", list_some(names));
  }
  return counts.empty() ? "none yet" : fmt::format("{}", fmt::join(counts, ", "));
}

int64_t seconds_since(Duration time) {
  const auto now =
      std::chrono::floor<Duration>(std::chrono::system_clock::now().time_since_epoch());
  return std::max<int64_t>((now - time) / std::chrono::seconds(1), 0);
}

std::string clock_text(int64_t seconds) {
  return fmt::format("{}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60);
}

}  // namespace pset::cli
