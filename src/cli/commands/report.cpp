// pset report
#include <fstream>

#include "cli/commands.hpp"
#include "cli/history/page.hpp"
#include "cli/run/job_files.hpp"
#include "cli/which_run.hpp"
#include "cli/words.hpp"

namespace pset::cli {
namespace {

Json milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

std::string describe_cost(const Chronicle& story) {
  std::string text;
  if (const auto times = story.recoveries(); !times.empty() && story.unrecovered() == 0) {
    text += "; worst recovery " + rough_duration(times.back());
  }
  if (const auto lost = story.lost_work()) text += "; work lost " + rough_duration(*lost);
  if (const auto share = story.share_of_faults())
    text += fmt::format("; faults took {:.1f}% of the run", 100 * *share);
  if (!story.slow.empty())
    text += fmt::format("; a node was slow for {:.1f}% of the run", 100 * story.share_slow());
  return text;
}

std::string describe_verdict(const Chronicle& story) {
  if (!story.gap.empty()) return "; the log is incomplete, so there is no verdict";
  std::string text = story.end ? fmt::format("; status {}", story.end->status) : "";
  if (!story.problems.empty()) {
    text += fmt::format("; the {} is NOT whole: {}", story.world ? "world" : "job",
                        list_some(story.problems, "; "));
  }
  return text;
}

Json stages_of(const Fault& fault) {
  Json stages = Json::object();
  for (size_t stage = 0; stage < fault.stages.times.size(); ++stage)
    stages[RepairStages::kNames.at(stage)] = milliseconds(fault.stages.times[stage]);
  return stages;
}

Json shares_of(const Chronicle& story) {
  const TimeShares shares = story.time_shares();
  return {{"useful", shares.useful},
          {"redone", shares.redone},
          {"restarting", shares.restarting},
          {"down", shares.down}};
}

Json worlds_of(const Chronicle& story) {
  Json worlds = Json::array();
  for (const Chronicle& world : story.worlds) {
    const WorldStory& facts = world.world.value();
    const std::optional<Duration> lost = world.lost_work();
    worlds.push_back({{"name", facts.name},
                      {"state", to_text(facts.phase)},
                      {"ranks", facts.ranks},
                      {"restarts", facts.restarts},
                      {"faults", world.faults.size()},
                      {"lost_ms", lost ? milliseconds(*lost) : Json()},
                      {"shares", shares_of(world)},
                      {"status", world.end ? Json(world.end->status) : Json()}});
  }
  return worlds;
}

Json describe_slow_nodes(const Chronicle& story) {
  Json spells = Json::array();
  for (const SlowStory& spell : story.slow) {
    spells.push_back({{"time", format_time(spell.from)},
                      {"duration_ms", milliseconds(spell.until - spell.from)},
                      {"node", spell.node.value},
                      {"host", spell.host},
                      {"world", spell.world},
                      {"why", spell.why}});
  }
  return spells;
}

Json summarize(const Chronicle& story, const std::string& file) {
  Json faults = Json::array();
  for (const Fault& fault : story.faults) {
    const bool recovered = fault.recovery.state == Recovery::State::kRecovered;
    const std::string slowest = story.slowest_host(fault);
    faults.push_back({{"time", format_time(fault.time)},
                      {"what", fault.what},
                      {"processes", fault.processes},
                      {"versions", fault.versions},
                      {"hosts", fault.hosts},
                      {"worlds", fault.worlds},
                      {"effects", fault.effects},
                      {"recovery", to_text(fault.recovery.state)},
                      {"recovery_ms", recovered ? milliseconds(fault.recovery.taken) : Json()},
                      {"stages_ms", stages_of(fault)},
                      {"slowest_host", slowest.empty() ? Json() : Json(slowest)},
                      {"outage_ms", fault.outage ? milliseconds(*fault.outage) : Json()},
                      {"checkpoint", fault.lost ? Json(fault.lost->checkpoint) : Json()},
                      {"lost_ms", fault.lost ? milliseconds(fault.lost->time) : Json()}});
  }
  return {{"file", file},
          {"job", to_text(story.job)},
          {"whole", story.gap.empty() ? Json(story.problems.empty()) : Json()},
          {"status", story.end ? Json(story.end->status) : Json()},
          {"reason", story.end ? Json(story.end->reason) : Json()},
          {"problems", story.problems},
          {"spares", story.spares_left},
          {"nodes", story.nodes.size()},
          {"versions", story.versions},
          {"meetings", story.meetings},
          {"shares", shares_of(story)},
          {"worlds", worlds_of(story)},
          {"slow", describe_slow_nodes(story)},
          {"slow_share", story.share_slow()},
          {"faults", std::move(faults)}};
}

struct ReportOptions {
  std::string file = "pset-report.html";
  std::string world;
};

std::string describe_size(const Chronicle& story) {
  if (story.world) return counted(story.world->ranks, "rank");
  return counted(story.nodes.size(), "node") +
         (story.worlds.empty() ? "" : ", " + counted(story.worlds.size(), "world"));
}

int report(const Context& context, const ReportOptions& options) {
  const std::string& file = options.file;
  require_meant_run(context.dir);
  if (is_a_jobs_file(file, context.dir))
    throw Failure(PSET_BAD_ARGUMENT, "{} is a job's own file; choose another --output", file);
  Chronicle story = read_chronicle(context.dir);
  if (!options.world.empty()) story = narrow_to_world(std::move(story), options.world);
  const std::string html = render_page(story);
  std::ofstream page(file);
  if (!page) throw system_failure("write " + file, PSET_BAD_ARGUMENT);
  if (!(page << html).flush()) throw system_failure("write " + file);
  context.out.say(
      summarize(story, file),
      fmt::format("wrote {}: {}, {}, {}{}{}", file, describe_size(story),
                  counted(story.faults.size(), "fault"), counted(story.versions, "version"),
                  describe_cost(story), describe_verdict(story)));
  return story.gap.empty() ? kExitOk : kExitFailure;
}

}  // namespace

void add_report(Commands& commands) {
  auto [app, options] =
      commands.add("report", "Write one HTML page of faults, recoveries and racks", report);
  app.add_option("-o,--output", options.file, "The page")->type_name("FILE")->capture_default_str();
  add_world_flag(app, options.world, "Only this world's faults and progress");
}

}  // namespace pset::cli
