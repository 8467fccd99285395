// The rows of `pset worlds`, for other commands too.
#pragma once

#include <filesystem>

#include "cli/output.hpp"

namespace pset::cli {

// As the log in that directory has them. It fails if the log is known to lack entries.
[[nodiscard]] Json logged_worlds(const std::filesystem::path& dir);
// Names on standard error the declared worlds that failed, after the job's end.
void tell_of_failed_worlds(const std::filesystem::path& dir);

}  // namespace pset::cli
