// What to run in a world, and how. `pset launch` and `pset run --mpi` take the same flags for it.
#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

#include "cli/run/bind_flags.hpp"
#include "cli/run/flush_flags.hpp"
#include "cli/run/path_flags.hpp"
#include "cli/run/unattended_flags.hpp"
#include "directory/layout.hpp"
#include "launch/policy/options.hpp"

namespace pset::cli {

struct LaunchFlags {
  uint32_t slots = 0;  // 0 for the command's default
  std::string set;
  std::vector<std::string> programs;  // SET=COMMAND
  std::string wrapped;
  uint64_t keep_bytes = 0;  // 0 for no checkpoints in memory
  bool label = false;
  bool start_early = false;
  uint32_t max_crashes = launch::Policy().max_crashes;
  Duration init_limit = launch::Plan().init_limit;
  Duration linger = launch::kDefaultLinger;
  bool warn_wrapper = false;
  bool trust_wrapper = false;
  bool preloads = true;  // false with --wrapper off
  UnattendedFlags unattended;
  BindFlags binding;
  FlushFlags flush;
  PathFlags paths;

  // Those that apply without the launcher too.
  void add_wrapper_flags(CLI::App& app);
  // Adds all, and returns the others.
  std::vector<CLI::Option*> add_flags(CLI::App& app, const std::string& default_slots);
  // The same flags as words, for `pset launch`.
  [[nodiscard]] std::vector<std::string> words() const;
  // `program` is for the ranks that `programs` leave. Fails if one of them can't be run. With
  // `many_worlds`, --wrapped is only for `program`, since other worlds may have no MPI.
  [[nodiscard]] std::vector<launch::Program> all_programs(const std::vector<std::string>& program,
                                                          bool many_worlds = false) const;
  // All that the flags and the layout settle. Fails if they don't fit each other.
  [[nodiscard]] launch::Plan plan(const Layout& layout,
                                  const std::vector<std::string>& program) const;
};

// Those that may run on this machine.
[[nodiscard]] uint32_t core_count();

}  // namespace pset::cli
