// The command line: how a command is declared, and the list of them.
#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "cli/output.hpp"

namespace pset::cli {

// What every command is given.
struct Context {
  std::filesystem::path dir;  // absolute: a daemon's directory, or a local cluster's
  Output out;
  std::vector<std::string> program;  // for a command with add_program(), exactly as given
};

struct NoOptions {};

class Commands {
 public:
  template <class Options>
  struct Declared {
    CLI::App& app;     // to add flags to
    Options& options;  // for them to fill in
  };

  Commands();

  // Commands declared from now on are listed under this heading.
  void begin_group(std::string heading) { group_ = std::move(heading); }
  // `action` returns the exit code, or throws a Failure.
  template <class Options>
  Declared<Options> add(const std::string& name, const std::string& summary,
                        int (*action)(const Context&, const Options&)) {
    auto options = std::make_shared<Options>();
    return {declare(name, summary, [=](const Context& given) { return action(given, *options); }),
            *options};
  }

  // Runs the command that the arguments name, and returns the exit code.
  [[nodiscard]] int run(int argc, char** argv);

 private:
  using Action = std::function<int(const Context&)>;

  CLI::App& declare(const std::string& name, const std::string& summary, Action action);
  int parse_and_run(int argc, char** argv);
  [[nodiscard]] Failure explain(const CLI::ParseError& error) const;

  CLI::App app_;
  std::string group_;
  std::string dir_;
  bool json_ = false;
  Action chosen_;
};

// A check for a flag that takes a path: a script's unset variable must not pass for no flag.
std::string refuse_empty(const std::string& path);

// A flag that takes "400ms" or "2m". The variable's present value is shown as the default.
CLI::Option* add_duration(CLI::App& app, const std::string& flag, Duration& variable,
                          const std::string& help);

// --world NAME. The variable stays empty without it.
CLI::Option* add_world_flag(CLI::App& app, std::string& name, const std::string& help);

// Makes the rest of the command line a program and its arguments, for Context::program.
CLI::Option* add_program(CLI::App& app);

// Each is defined in the file of its name.
void add_run(Commands& commands);
void add_launch(Commands& commands);
void add_task(Commands& commands);
void add_up_down(Commands& commands);
void add_hosts(Commands& commands);
void add_init(Commands& commands);
void add_wait(Commands& commands);
void add_reads(Commands& commands);
void add_publish(Commands& commands);
void add_status(Commands& commands);
void add_top(Commands& commands);
void add_controls(Commands& commands);
void add_world(Commands& commands);
void add_worlds(Commands& commands);
void add_start(Commands& commands);
void add_kept(Commands& commands);
void add_recover(Commands& commands);
void add_log(Commands& commands);
void add_save_log(Commands& commands);
void add_diff(Commands& commands);
void add_report(Commands& commands);

}  // namespace pset::cli
