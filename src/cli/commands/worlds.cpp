// pset worlds
#include "cli/commands/worlds.hpp"

#include <algorithm>

#include "cli/commands.hpp"
#include "cli/history/replay.hpp"
#include "cli/observer.hpp"
#include "cli/which_run.hpp"
#include "cli/words.hpp"
#include "cli/world_list.hpp"

namespace pset::cli {
namespace {

using Names = std::vector<std::string>;

// Without names, all.
std::vector<WorldRecord> choose(std::vector<WorldRecord> worlds, const Names& names) {
  for (const std::string& name : names) {
    if (std::ranges::none_of(worlds, [&](const WorldRecord& one) { return answers_to(one, name); }))
      throw unknown_world(name, worlds);
  }
  std::erase_if(worlds, [&](const WorldRecord& world) {
    return !names.empty() &&
           std::ranges::none_of(names, std::bind_front(answers_to, std::cref(world)));
  });
  return worlds;
}

// The one world of a job that declares none ends with the job.
void inherit_end(WorldRecord& world, const Directory& directory, bool have_launchers_failed_it) {
  if (directory.declares_worlds()) return;
  world.end = directory.concluded();
  if (have_launchers_failed_it && world.state.may_have_only_met()) --world.state.restarts;
}

template <class NodeOf>
WorldPlace place_of(const std::vector<uint32_t>& members, NodeOf node_of) {
  Bitmap nodes;
  for (const uint32_t member : members) {
    if (member != PSET_VACANT) nodes.set(node_of(member));
  }
  return {static_cast<uint32_t>(members.size()), vacant_ranks(members), std::move(nodes)};
}

// As this node has them, so that it needs no quorum. Nothing if the job ends meanwhile.
std::optional<Json> running_worlds(const Daemon& daemon, const Names& names) try {
  Observer observer(daemon);
  const ViewHandle view = daemon.status.in_touch ? observer.latest() : observer.next(1000).view;
  if (!view) return std::nullopt;
  if (!daemon.status.in_touch) progress("this node has no quorum, so what it knows may be old");
  admin::Status status = must(admin::call(daemon.dir, admin::GetStatus{.worlds = true}));
  if (status.ended || status.ending) return std::nullopt;
  Json rows = Json::array();
  for (const WorldRecord& world : choose(std::move(status.worlds), names)) {
    const bool has_set = !world.end && pset_view_version(view.get(), world.name().c_str()) != 0;
    const WorldPlace place =
        place_of(has_set ? members_of(*set_in(*view, world.name())) : std::vector<uint32_t>(),
                 [&](uint32_t member) { return NodeId(observer.describe(member).node); });
    rows.push_back(describe_world(world, place, false, std::nullopt));
  }
  return rows;
} catch (const Failure& failure) {
  if (failure.status() != PSET_ENDED && failure.status() != PSET_UNREACHABLE) throw;
  return std::nullopt;
}

Json worlds_in_log(const std::filesystem::path& dir, const Names& names) {
  Replay replay(dir);
  if (replay.lacks_entries()) throw Failure(PSET_SYSTEM_ERROR, "{}", replay.gap());
  replay.warn_of_gap();
  const Directory& directory = replay.directory();
  bool have_launchers_failed_it = false;
  replay.run([&](const Event& event) {
    const Change* change = event.change;
    if (change != nullptr && change->end && change->end->status != 0)
      have_launchers_failed_it = is_launcher(directory, change->author);
  });
  std::vector<WorldRecord> worlds;
  for (const auto& [name, world] : directory.worlds()) worlds.push_back(world);
  Json rows = Json::array();
  for (WorldRecord& world : choose(std::move(worlds), names)) {
    inherit_end(world, directory, have_launchers_failed_it);
    std::vector<uint32_t> members;
    if (const SetPointer set = directory.view().find(world.name())) {
      for (uint32_t rank = 0; rank < set->members.size(); ++rank)
        members.push_back(set->members.at(rank).value);
    }
    const WorldPlace place = place_of(members, [&](uint32_t member) {
      return directory.process(ProcessId(member)).value_or(ProcessRecord()).node;
    });
    rows.push_back(
        describe_world(world, place, directory.ended().has_value(), directory.concluded()));
  }
  return rows;
}

int list_worlds(const Context& context, const Names& names) {
  require_meant_run(context.dir);
  const Result<Daemon> daemon = find_daemon(context.dir);
  const bool runs = daemon && daemon->status.job != JobId() && !daemon->status.unsure &&
                    !daemon->status.ended && !daemon->status.ending;
  std::optional<Json> rows = runs ? running_worlds(*daemon, names) : std::nullopt;
  if (!rows) rows = worlds_in_log(context.dir, names);
  context.out.print({{"worlds", *rows}},
                    [](const Json& all) { return table_of_worlds(all["worlds"]); });
  return kExitOk;
}

}  // namespace

void tell_of_worlds(const std::filesystem::path& dir) try {
  const Json rows = worlds_in_log(dir, {});
  progress(fmt::format("{}: {}", counted(rows.size(), "world"), count_by_state(rows, "failed")));
} catch (const Failure& failure) {
  progress(failure.what());  // the job's status stands without this line
}

void add_worlds(Commands& commands) {
  auto [app, names] = commands.add(
      "worlds", "List the MPI worlds with their states; also after the job", list_worlds);
  app.add_option("names", names, "Only these worlds, or the copies of these");
}

}  // namespace pset::cli
