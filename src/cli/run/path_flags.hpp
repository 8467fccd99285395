// The launcher's flags for each world's folder, output and input.
#pragma once

#include <CLI/CLI.hpp>

#include "launch/policy/options.hpp"

namespace pset::cli {

class PathFlags {
 public:
  [[nodiscard]] std::vector<CLI::Option*> add_to(CLI::App& app);
  // For `pset launch`.
  [[nodiscard]] std::vector<std::string> words() const;
  [[nodiscard]] const launch::WorldPaths& paths() const { return paths_; }
  // Under --chdir, makes a program's relative path absolute, so that it names the file that it
  // names here. The program's arguments stay as they are.
  void anchor(launch::Program& program) const;

 private:
  launch::WorldPaths paths_;
};

}  // namespace pset::cli
