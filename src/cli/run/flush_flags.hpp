// The launcher's flags for checkpoints on disk.
#pragma once

#include <CLI/CLI.hpp>

#include "directory/layout.hpp"
#include "launch/policy/options.hpp"

namespace pset::cli {

struct FlushFlags {
  std::string folder;  // empty without --flush
  flush::Options options;

  // Call it once the app has --keep.
  std::vector<CLI::Option*> add_to(CLI::App& app);
  // The same flags as words, for `pset launch`.
  [[nodiscard]] std::vector<std::string> words() const;
  // Nothing without --flush.
  [[nodiscard]] std::optional<flush::Settings> settings(const launch::Plan& plan,
                                                        const Layout& layout) const;
};

// As the helper needs it. It looks at no file, since the path may be on a mount that hangs.
[[nodiscard]] std::filesystem::path absolute_folder(const std::string& path);
[[nodiscard]] std::filesystem::path flush_helper();

}  // namespace pset::cli
