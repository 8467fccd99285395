// What `pset run` shares with `pset worlds`.
#pragma once

#include <filesystem>

namespace pset::cli {

// After the job's end, counts its worlds by state on standard error, and names those that failed.
void tell_of_worlds(const std::filesystem::path& dir);

}  // namespace pset::cli
