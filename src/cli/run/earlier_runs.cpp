#include "cli/run/earlier_runs.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "cli/history/replay.hpp"
#include "directory/inheritance.hpp"
#include "directory/world_outcome.hpp"
#include "local/job_note.hpp"

namespace pset::cli {
namespace {

namespace fs = std::filesystem;

using Heritage = std::map<std::string, InheritedWorld>;

// A new run's daemon moves the log that it finds to a shelf, and may be quicker than this command.
std::optional<fs::path> newest_shelf_in(const fs::path& dir) {
  std::optional<std::pair<fs::file_time_type, fs::path>> newest;
  std::error_code none;
  for (const fs::path& shelf : fs::directory_iterator(dir / kEarlierName, none)) {
    const fs::file_time_type written = fs::last_write_time(shelf / log_format::kFileName, none);
    if (!none && (!newest || written > newest->first)) newest = {written, shelf};
  }
  return newest ? std::optional(newest->second) : std::nullopt;
}

// Nothing if the run died before its first entry, and so has started no world.
std::optional<JobLog> log_of_run_in(const fs::path& dir) {
  JobLog log = JobLog::of_earlier_run(dir);
  if (log.last() != Index()) return log;
  if (log.is_damaged()) throw Failure(PSET_SYSTEM_ERROR, "{}", log.gap());
  if (const std::optional<fs::path> shelf = newest_shelf_in(dir)) return log_of_run_in(*shelf);
  return std::nullopt;
}

std::set<std::string> names_of_worlds(const Layout& layout) {
  std::set<std::string> names;
  for (const WorldTerms& terms : layout.worlds) names.insert(terms.set);
  return names;
}

// Returns what is wrong with the log, if it is damaged.
std::optional<std::string> read_run(JobLog log, Heritage& heritage) {
  const Layout layout = JobLog::layout_in(*log.entry(Index(1)));
  for (const InheritedWorld& world : layout.inherited) heritage.try_emplace(world.terms.set, world);
  const std::set<std::string> declared = names_of_worlds(layout);
  const bool is_damaged = log.is_damaged();
  Replay replay(std::move(log));
  replay.run([](const Event& /*event*/) {});
  for (const auto& [name, record] : replay.directory().worlds()) {
    InheritedWorld& world = heritage[name];
    if (world.has_finished) continue;
    world.terms = record.terms;
    world.ranks = record.ranks;
    world.was_started = layout.declares_worlds() && !declared.contains(name);
    // A service of the layout is for the job's other worlds, so it runs whenever they do.
    const std::optional<End> end = outcome_of(record, true);
    world.has_finished = end && end->status == 0 && (world.was_started || !record.terms.service);
    if (record.flush.run != 0) world.has_flushed = !record.flush.list.empty();
    world.has_lost_output =
        record.has_lost_output && (world.has_lost_output || world.has_flushed || record.on_disk);
  }
  return is_damaged ? std::optional(replay.gap()) : std::nullopt;
}

// Each run's log has all that the run inherited, so it makes up for the damaged ones before it.
Heritage read_runs(const std::vector<std::string>& dirs, bool needs_ends) {
  Heritage heritage;
  std::optional<std::string> trouble;
  for (const std::string& dir : dirs) {
    try {
      std::optional<JobLog> log = log_of_run_in(dir);
      if (!log) {
        progress(fmt::format("the run in {} never began", dir));
        continue;
      }
      if (needs_ends && &dir == &dirs.back() && !log->gap().empty() && !log->is_damaged())
        progress(fmt::format("{}: {}; a world whose end it lacks runs again", dir, log->gap()));
      trouble = read_run(*std::move(log), heritage);
    } catch (const Failure& failure) {
      if (failure.status() == PSET_NOT_FOUND && needs_ends) throw;
      trouble = failure.what();
    }
    if (trouble) progress(fmt::format("{}: {}", dir, *trouble));
  }
  if (!trouble || !needs_ends) return heritage;
  throw Failure(PSET_BAD_ARGUMENT,
                "the last run's log can't tell which worlds have finished, and they would run "
                "again; give --after another node's log, or leave it out to accept that");
}

// The number of digits in a copy's name follows the number of copies.
void check_names(const Layout& layout, const Heritage& heritage) {
  std::map<std::pair<std::string_view, uint32_t>, std::string_view> copies;
  for (const WorldTerms& terms : layout.worlds) {
    if (terms.copy) copies[{terms.group, *terms.copy}] = terms.set;
  }
  for (const auto& [name, world] : heritage) {
    const WorldTerms& terms = world.terms;
    const auto now = terms.copy ? copies.find({terms.group, *terms.copy}) : copies.end();
    if (world.was_started || now == copies.end() || now->second == name) continue;
    if (world.has_finished || world.has_flushed) {
      throw Failure(PSET_BAD_ARGUMENT,
                    "the earlier run's {} would be {} now, and start from the beginning; keep "
                    "`copies` as it was, and declare further copies as another [[world]]",
                    name, now->second);
    }
  }
}

void check_parameters(const Layout& layout, const Heritage& heritage) {
  for (const WorldTerms& terms : layout.worlds) {
    const auto earlier = heritage.find(terms.set);
    if (earlier == heritage.end() || !earlier->second.has_finished) continue;
    if (const std::string& then = earlier->second.terms.parameter; then != terms.parameter) {
      throw Failure(PSET_BAD_ARGUMENT,
                    "{} has finished with the parameter {:?}, so it would not run with {:?}; give "
                    "it another name",
                    terms.set, then, terms.parameter);
    }
  }
}

}  // namespace

void inherit_worlds(Layout& layout, const std::vector<std::string>& dirs) {
  if (dirs.empty()) return;
  Heritage heritage = read_runs(dirs, layout.declares_worlds());
  check_names(layout, heritage);
  check_parameters(layout, heritage);
  const std::set<std::string> declared = names_of_worlds(layout);
  std::set<std::string_view> sets;
  for (const LayoutSet& set : layout.sets) sets.insert(set.name);
  for (auto& [name, world] : heritage) {
    if (declared.contains(name)) world.was_started = false;
    // The layout has given that name to a set that is no world, or declares no worlds.
    const bool is_taken = !declared.contains(name) && sets.contains(name);
    if (is_taken && world.has_finished) continue;
    if (world.has_finished || world.was_started || world.has_flushed || world.has_lost_output)
      layout.inherited.push_back(std::move(world));
  }
  if (const Result<> checked = check_layout(layout); !checked) {
    throw Failure(PSET_BAD_ARGUMENT, "the layout can't take the earlier run's worlds: {}",
                  checked.error().message);
  }
}

std::optional<End> end_at_once(const Layout& layout) {
  const Layout left = remaining_layout(layout);
  if (left.finished.empty() || !left.worlds.empty() || left.end != JobEnd::kAfterWorlds)
    return std::nullopt;
  return End{0, "every world had finished in an earlier run"};
}

}  // namespace pset::cli
