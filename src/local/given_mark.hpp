// Says that a command has given a run's status in a daemon's directory. Whoever comes after that is
// likely meant for the next run. The mark is a link whose text is the run's id.
#pragma once

#include <charconv>
#include <filesystem>
#include <optional>
#include <string>

#include "base/ids.hpp"

namespace pset {

[[nodiscard]] inline std::string given_mark(std::string_view command) {
  return "_pset.given." + std::string(command);
}

// The last run whose status `command` has given there.
[[nodiscard]] inline std::optional<JobId> run_given(const std::filesystem::path& dir,
                                                    std::string_view command) {
  std::error_code missing;
  const std::string text = std::filesystem::read_symlink(dir / given_mark(command), missing);
  JobId run;
  const auto read = std::from_chars(text.data(), text.data() + text.size(), run.value, 16);
  return read.ec == std::errc() ? std::optional(run) : std::nullopt;
}

}  // namespace pset
