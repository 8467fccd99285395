#include "cli/run/flush_flags.hpp"

#include "base/duration.hpp"
#include "base/lists.hpp"
#include "cli/commands.hpp"
#include "cli/run/child.hpp"
#include "directory/inheritance.hpp"
#include "directory/limits.hpp"

namespace pset::cli {
namespace {

// The first is the user's own word. The others are Slurm's, PBS's and LSF's.
std::string array_index() {
  for (const char* name : {"PSET_ARRAY_INDEX", "SLURM_ARRAY_TASK_ID", "PBS_ARRAY_INDEX"}) {
    if (const char* index = std::getenv(name)) return index;
  }
  const char* index = std::getenv("LSB_JOBINDEX");
  return index == nullptr || index == std::string_view("0") ? "" : index;
}

std::vector<std::string> other_names_of(const WorldTerms& terms) {
  std::vector<std::string> names;
  if (!terms.copy) return names;
  for (size_t digits = 2; digits <= std::to_string(kMaxSets).size(); ++digits) {
    std::string name = fmt::format("{}.{:0{}}", terms.group, *terms.copy, digits);
    if (name != terms.set) add_once(names, name);
  }
  return names;
}

std::function<flush::Origin(const std::string&)> origins_in(const Layout& whole) {
  return [layout = std::make_shared<const Layout>(whole),
          index = array_index()](const std::string& name) {
    const InheritedWorld* earlier = find_inherited(*layout, name);
    flush::Origin origin{.array_index = index,
                         .has_flushed = earlier != nullptr && earlier->has_flushed};
    const auto terms = std::ranges::find(layout->worlds, name, &WorldTerms::set);
    if (terms != layout->worlds.end()) origin.other_names = other_names_of(*terms);
    return origin;
  };
}

}  // namespace

std::vector<CLI::Option*> FlushFlags::add_to(CLI::App& app) {
  const auto is_positive = [](const std::string& text) {
    return parse_duration(text) == Duration() ? "it must be more than 0" : "";
  };
  CLI::Option* flush =
      app.add_option("--flush", folder,
                     "Write those checkpoints to this shared folder too, and resume from there")
          ->type_name("DIR")
          ->check(refuse_empty)
          ->needs(app.get_option("--keep"));
  return {flush,
          add_duration(app, "--flush-every", options.every, "How often; 0 is as often as it can")
              ->needs(flush),
          app.add_option("--flush-keep", options.terms.keep, "Checkpoints that stay on disk")
              ->check(CLI::Range(2U, 100U))
              ->capture_default_str()
              ->needs(flush),
          app.add_option("--flush-width", options.terms.width, "Nodes that write at one time")
              ->check(CLI::Range(1U, kMaxHosts))
              ->capture_default_str()
              ->needs(flush),
          add_duration(app, "--flush-limit", options.limit,
                       "How long a write or a read in that folder may hang")
              ->check(is_positive)
              ->needs(flush)};
}

std::vector<std::string> FlushFlags::words() const {
  if (folder.empty()) return {};
  return {"--flush=" + folder, "--flush-every=" + format_duration(options.every),
          fmt::format("--flush-keep={}", options.terms.keep),
          fmt::format("--flush-width={}", options.terms.width),
          "--flush-limit=" + format_duration(options.limit)};
}

std::optional<flush::Settings> FlushFlags::settings(const launch::Plan& plan,
                                                    const Layout& layout) const {
  if (folder.empty()) return std::nullopt;
  flush::Settings settings{options, plan.dir, flush_helper()};
  settings.options.folder = absolute_folder(folder);
  for (const launch::Program& program : plan.programs) settings.programs.push_back(program.set);
  settings.origin_of = origins_in(layout);
  return settings;
}

std::filesystem::path absolute_folder(const std::string& path) {
  std::filesystem::path whole;
  for (const std::filesystem::path& part : std::filesystem::absolute(path)) {
    if (!part.empty() && part != ".") whole /= part;
  }
  return whole;
}

std::filesystem::path flush_helper() {
  std::filesystem::path helper = program_beside_us("pset-flush");
  if (exists(helper)) return helper;
  throw Failure(PSET_BAD_ARGUMENT, "checkpoints on disk need {}", helper.string());
}

}  // namespace pset::cli
