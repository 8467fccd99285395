#include "cli/run/finished_worlds.hpp"

#include <algorithm>
#include <set>

#include "cli/history/replay.hpp"
#include "directory/world_outcome.hpp"

namespace pset::cli {
namespace {

using Names = std::set<std::string>;

// The sets of those worlds, and all that they are unions of. Parents come before their unions.
Names with_parents(Names sets, const Layout& layout) {
  for (auto set = layout.sets.rbegin(); set != layout.sets.rend(); ++set) {
    if (sets.contains(set->name)) sets.insert(set->parents.begin(), set->parents.end());
  }
  return sets;
}

void drop_sets(Layout& layout, Names dropped) {
  std::set<uint32_t> spares;
  for_each_number(layout.spares, [&](uint32_t rank) { spares.insert(rank); });
  for (LayoutSet& set : layout.sets) {
    const auto is_dropped = [&](const std::string& name) { return dropped.contains(name); };
    if (std::erase_if(set.parents, is_dropped) > 0 && set.parents.empty()) dropped.insert(set.name);
    if (is_dropped(set.name))
      for_each_number(set.ranks, [&](uint32_t rank) { spares.insert(rank); });
  }
  std::erase_if(layout.sets, [&](const LayoutSet& set) { return dropped.contains(set.name); });
  for (const LayoutSet& set : layout.sets)
    for_each_number(set.ranks, [&](uint32_t rank) { spares.erase(rank); });
  layout.spares = to_runs(std::vector(spares.begin(), spares.end()));
}

}  // namespace

// A world whose end can't be read runs again. That costs only time, and a refusal would cost the
// job.
std::vector<FinishedWorld> finished_worlds_in(const std::filesystem::path& dir) try {
  Replay replay(JobLog::of_earlier_run(dir));
  if (replay.lacks_entries()) progress(fmt::format("{}: {}", dir.string(), replay.gap()));
  replay.run([](const Event& /*event*/) {});
  std::vector<FinishedWorld> finished;
  for (const auto& [name, world] : replay.directory().worlds()) {
    const std::optional<End> end = outcome_of(world, true);
    if (end && end->status == 0 && !world.terms.service)
      finished.push_back({world.terms, world.ranks});
  }
  return finished;
} catch (const Failure& failure) {
  if (failure.exit_code() == kExitBadInput) throw;
  progress(
      fmt::format("{} can't tell which worlds have finished: {}", dir.string(), failure.what()));
  return {};
}

void leave_out(Layout& layout, const std::vector<FinishedWorld>& finished) {
  Names names;
  for (const FinishedWorld& world : layout.finished) names.insert(world.terms.set);
  Names left_out;
  for (const WorldTerms& terms : layout.worlds) left_out.insert(terms.set);
  Names other_sets;
  for (const LayoutSet& set : layout.sets) {
    if (!left_out.contains(set.name)) other_sets.insert(set.name);
  }
  for (const FinishedWorld& world : finished) {
    if (!other_sets.contains(world.terms.set) && names.insert(world.terms.set).second)
      layout.finished.push_back(world);
  }
  const auto has_finished = [&](const WorldTerms& terms) { return names.contains(terms.set); };
  const auto is_awaited = [&](const WorldTerms& terms) {
    return !terms.service && !has_finished(terms);
  };
  if (layout.end == JobEnd::kAfterWorlds && std::ranges::none_of(layout.worlds, is_awaited)) {
    layout.worlds.clear();  // the services would have nobody to serve
  } else {
    std::erase_if(left_out, [&](const std::string& name) { return !names.contains(name); });
    std::erase_if(layout.worlds, has_finished);
  }
  drop_sets(layout, with_parents(std::move(left_out), layout));
}

std::optional<End> end_at_once(const Layout& layout) {
  if (layout.finished.empty() || !layout.worlds.empty() || layout.end != JobEnd::kAfterWorlds)
    return std::nullopt;
  return End{0, "every world had finished in an earlier run"};
}

}  // namespace pset::cli
