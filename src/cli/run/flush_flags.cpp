#include "cli/run/flush_flags.hpp"

#include "base/duration.hpp"
#include "cli/commands.hpp"
#include "cli/run/child.hpp"

namespace pset::cli {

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

std::optional<flush::Settings> FlushFlags::settings(const launch::Plan& plan) const {
  if (folder.empty()) return std::nullopt;
  flush::Settings settings{options, plan.dir, flush_helper()};
  settings.options.folder = absolute_folder(folder);
  for (const launch::Program& program : plan.programs) settings.programs.push_back(program.set);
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
