#include "cli/run/path_flags.hpp"

#include "launch/stdio/world_files.hpp"

namespace pset::cli {
namespace {

std::string objection_to(const std::string& pattern) {
  const Result<> checked = launch::check_path_pattern(pattern);
  return checked ? "" : checked.error().message;
}

std::string for_a_shell(std::string_view word) {
  std::string text = "'";
  for (const char letter : word) text += letter == '\'' ? "'\\''" : std::string(1, letter);
  return text + "'";
}

}  // namespace

std::vector<CLI::Option*> PathFlags::add_to(CLI::App& app) {
  const auto add = [&](const char* name, std::string& path, const char* type, const char* help) {
    return app.add_option(name, path, help)->type_name(type)->check(objection_to, "");
  };
  return {add("--chdir", paths_.chdir, "DIR",
              "Run the ranks in this folder, in whose path {world} and {node} are filled in"),
          add("--output", paths_.output, "FILE",
              "Append the ranks' output and errors to this file, such as out/{world}.{node}"),
          add("--input", paths_.input, "FILE",
              "Give this file to rank 0 as its input, such as {world}.nml")};
}

std::vector<std::string> PathFlags::words() const {
  std::vector<std::string> words;
  if (!paths_.chdir.empty()) words.push_back("--chdir=" + paths_.chdir);
  if (!paths_.output.empty()) words.push_back("--output=" + paths_.output);
  if (!paths_.input.empty()) words.push_back("--input=" + paths_.input);
  return words;
}

void PathFlags::anchor(launch::Program& program) const {
  if (paths_.chdir.empty()) return;
  // A file that can't be run is anchored too, so that the error is about that file.
  std::error_code missing;
  const bool is_here =
      program.file.find('/') != std::string::npos && std::filesystem::exists(program.file, missing);
  const Result<std::string> found = is_here ? program.file : launch::find_program(program.file);
  if (!found || found->starts_with('/')) return;
  const std::string file = std::filesystem::absolute(*found).lexically_normal();
  if (program.arguments[0] == program.file) {
    program.arguments[0] = file;
  } else {  // a shell's command, which begins with that word
    program.arguments.back().replace(0, program.file.size(), for_a_shell(file));
  }
  program.file = file;
}

}  // namespace pset::cli
