// pset report
#include <fstream>

#include "cli/commands.hpp"
#include "cli/page.hpp"
#include "cli/words.hpp"

namespace pset::cli {
namespace {

Json milliseconds(const Recovery& recovery) {
  if (recovery.state != Recovery::State::kRecovered) return nullptr;
  return std::chrono::duration<double, std::milli>(recovery.taken).count();
}

Json summarize(const Chronicle& story, const std::string& file) {
  Json faults = Json::array();
  for (const Fault& fault : story.faults) {
    faults.push_back({{"time", format_time(fault.time)},
                      {"what", fault.what},
                      {"processes", fault.processes},
                      {"versions", fault.versions},
                      {"hosts", fault.hosts},
                      {"effects", fault.effects},
                      {"recovery", to_text(fault.recovery.state)},
                      {"recovery_ms", milliseconds(fault.recovery)}});
  }
  return {{"file", file},
          {"job", to_text(story.job)},
          {"whole", story.problems.empty()},
          {"problems", story.problems},
          {"spares", story.spares_left},
          {"nodes", story.nodes.size()},
          {"versions", story.versions},
          {"meetings", story.meetings},
          {"faults", std::move(faults)}};
}

int report(const Context& context, const std::string& file) {
  const Chronicle story = read_chronicle(context.dir);
  const std::string html = render_page(story);
  std::ofstream page(file);
  if (!page) throw system_failure("write " + file, PSET_BAD_ARGUMENT);
  if (!(page << html).flush()) throw system_failure("write " + file);
  context.out.say(
      summarize(story, file),
      fmt::format("wrote {}: {}, {}, {}{}", file, counted(story.nodes.size(), "node"),
                  counted(story.faults.size(), "fault"), counted(story.versions, "version"),
                  story.problems.empty()
                      ? ""
                      : "; the job is NOT whole: " + list_some(story.problems, "; ")));
  return kExitOk;
}

}  // namespace

void add_report(Commands& commands) {
  auto [app, file] =
      commands.add("report", "Write one HTML page of faults, recoveries and racks", report);
  file = "pset-report.html";
  app.add_option("-o,--output", file, "The page")->type_name("FILE")->capture_default_str();
}

}  // namespace pset::cli
