#include "cli/commands.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <regex>
#include <span>

#include "base/duration.hpp"
#include "cli/daemons.hpp"
#include "cli/words.hpp"

namespace pset::cli {
namespace {

std::filesystem::path chosen_directory(const std::string& flag) {
  if (!flag.empty()) return flag;
  if (const char* dir = std::getenv("PSET_DIR"); dir != nullptr && *dir != '\0') return dir;
  if (const char* home = std::getenv("HOME"); home != nullptr && *home != '\0') {
    return std::filesystem::path(home) / ".pset/local";
  }
  throw Failure(PSET_BAD_ARGUMENT, "give --dir, since neither PSET_DIR nor HOME is set");
}

// $PSET_JOB_ID comes with $PSET_DIR, and says nothing of a local cluster that a rank has started.
void forget_id_of_outer_job(const std::filesystem::path& dir) {
  const char* outer = std::getenv("PSET_DIR");
  if (outer == nullptr || *outer == '\0' || dir == outer) return;
  const auto is_outer = [&](const std::filesystem::path& folder) {
    std::error_code missing;
    return std::filesystem::equivalent(folder, outer, missing);
  };
  const std::vector<std::filesystem::path> nodes = daemon_directories(dir);
  if (nodes[0] != dir && !is_outer(dir) && std::ranges::none_of(nodes, is_outer))
    ::unsetenv("PSET_JOB_ID");
}

// Where anybody can make one, a stranger's link could turn a command on any of the user's folders.
void refuse_strangers_link(const std::filesystem::path& dir) {
  const std::filesystem::path name = absolute(dir.has_filename() ? dir : dir.parent_path());
  struct stat link {};
  struct stat above {};
  if (::lstat(name.c_str(), &link) != 0 || ::stat(name.parent_path().c_str(), &above) != 0) return;
  const bool strange = S_ISLNK(link.st_mode) && link.st_uid != ::geteuid() && link.st_uid != 0;
  if (strange && (above.st_mode & S_IWOTH) != 0) {
    throw Failure(PSET_BAD_ARGUMENT, "{} is a link that belongs to user {}; name a directory",
                  dir.string(), link.st_uid);
  }
}

std::filesystem::path checked(const std::filesystem::path& dir) {
  refuse_strangers_link(dir);
  if (exists(dir) && !is_directory(dir)) {
    throw Failure(PSET_BAD_ARGUMENT, "{} is not a directory", dir.string());
  }
  return weakly_canonical(absolute(dir));
}

// Known before parsing, so that a mistake on the command line is reported in JSON too.
bool asks_for_json(std::span<char*> arguments) {
  for (const std::string_view argument : arguments) {
    if (argument == "--") break;
    if (argument == "--json") return true;
  }
  return false;
}

constexpr const char* kProgram = "program";

std::vector<std::string> program_of(const CLI::App& command) {
  const CLI::Option* program = command.get_option_no_throw(kProgram);
  return program != nullptr ? program->results() : std::vector<std::string>();
}

// CLI11 takes "[1,2]" for two words, "[]" for none, and "++" for the command's end. It leaves them
// alone with this at their end, which no argument can hold.
constexpr char kShield = '\0';

// Last first, as CLI11 wants them.
std::vector<std::string> shielded(std::span<char*> arguments) {
  std::vector<std::string> words(arguments.rbegin(), arguments.rend());
  for (std::string& word : words) {
    if (&word != &words.back() && (word.starts_with('[') || word == "++")) word += kShield;
  }
  return words;
}

std::string unshielded(std::string word) {
  std::erase(word, kShield);
  return word;
}

// CLI11 would read 010 as 8, 0x10 as 16, and -1 as the greatest unsigned number.
std::string make_decimal(bool is_signed, std::string& text) {
  static const std::regex kDecimal(R"(([-+]?)0*(\d+))");
  std::smatch parts;
  if (!std::regex_match(text, parts, kDecimal)) {
    return fmt::format("{:?} is not a whole number", text);
  }
  if (!is_signed && parts[1] == "-") return fmt::format("{} is negative", text);
  text = parts.format("$1$2");
  return "";
}

void read_words_as_given(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string type = option->get_type_name();
    if (option->get_expected() > 0 && (type.starts_with("INT") || type.starts_with("UINT"))) {
      option->transform(CLI::Validator(std::bind_front(make_decimal, type[0] == 'I'), ""));
    }
    if (option->get_expected() > 0) option->transform(unshielded);  // the last added runs first
  }
}

}  // namespace

Commands::Commands() : app_("Agreed, versioned process sets for a parallel job.", "pset") {
  app_.set_version_flag("--version", "pset " PSET_VERSION);
  app_.require_subcommand(0, 1);
  app_.get_formatter()->label("SUBCOMMAND", "COMMAND");
  app_.footer("Exit codes: 0 ok, 1 failure, 2 bad input, 3 no quorum. See also pset(1).");
}

CLI::App& Commands::declare(const std::string& name, const std::string& summary, Action action) {
  CLI::App& command = *app_.add_subcommand(name, summary);
  command.group(group_)->footer("");
  command
      .add_option("--dir", dir_,
                  "A daemon's directory or a local cluster's [$PSET_DIR, else ~/.pset/local]")
      ->type_name("DIR")
      ->check(refuse_empty);
  command.add_flag("--json", json_, "Print the result as JSON");
  command.callback([this, action = std::move(action)] { chosen_ = action; });
  return command;
}

int Commands::run(int argc, char** argv) {
  json_ = asks_for_json({argv, static_cast<size_t>(argc)});
  try {
    return parse_and_run(argc, argv);
  } catch (const Failure& failure) {
    Output(json_).print(failure);
    return failure.exit_code();
  } catch (const std::exception& error) {
    Output(json_).print(Failure(Error{PSET_SYSTEM_ERROR, error.what()}));
    return kExitFailure;
  }
}

int Commands::parse_and_run(int argc, char** argv) {
  for (CLI::App* command : app_.get_subcommands({})) read_words_as_given(*command);
  try {
    app_.parse(shielded({argv + 1, argv + argc}));
  } catch (const CLI::Success& help) {
    return app_.exit(help);
  } catch (const CLI::ParseError& error) {
    throw explain(error);
  }
  if (!chosen_) {
    fmt::print(stderr, "{}", app_.help());
    return kExitBadInput;
  }
  const CLI::App& command = *app_.get_subcommands()[0];
  json_ = command.count("--json") > 0;  // not if it was for run's program
  const std::filesystem::path dir = checked(chosen_directory(dir_));
  forget_id_of_outer_job(dir);
  return chosen_({dir, Output(json_), program_of(command)});
}

Failure Commands::explain(const CLI::ParseError& error) const {
  const std::vector<std::string> unused = app_.remaining();
  if (!unused.empty() && unused[0].starts_with('-')) {
    return {PSET_BAD_ARGUMENT, "give the command first, then {}; see pset --help", unused[0]};
  }
  if (!unused.empty() && app_.get_subcommands().empty()) {
    std::vector<std::string> names;
    for (const CLI::App* command : app_.get_subcommands({})) names.push_back(command->get_name());
    return unknown_name("command", unused[0], names);
  }
  const auto given = app_.get_subcommands();
  return {PSET_BAD_ARGUMENT, "{}; see pset {}--help", error.what(),
          given.empty() ? "" : given[0]->get_name() + ' '};
}

CLI::Option* add_program(CLI::App& app) {
  app.positionals_at_end();  // the program's flags are never ours, with or without "--"
  return app.add_option_function<std::vector<std::string>>(
      kProgram, [](const auto& /*words*/) {}, "After --, the program and its arguments");
}

std::string refuse_empty(const std::string& path) { return path.empty() ? "it is empty" : ""; }

CLI::Option* add_world_flag(CLI::App& app, std::string& name, const std::string& help) {
  return app.add_option("--world", name, help)->type_name("NAME")->check(refuse_empty);
}

CLI::Option* add_duration(CLI::App& app, const std::string& flag, Duration& variable,
                          const std::string& help) {
  const auto store = [flag, &variable](const std::string& text) {
    const Result<Duration> parsed = parse_duration(text);
    if (!parsed) throw CLI::ValidationError(flag, parsed.error().message);
    variable = *parsed;
  };
  return app.add_option_function<std::string>(flag, store, help)
      ->type_name("TIME")
      ->default_str(format_duration(variable));
}

}  // namespace pset::cli
