// A pset-pmix process, which serves one world. A libpmix server that has seen its clients die can
// deadlock, so each world gets a fresh one, started ahead of time.
#pragma once

#include <filesystem>

#include "launch/helper.hpp"
#include "launch/pmix_messages.hpp"

namespace pset::launch {

// It keeps its files in `folder`, and prints to `errors`. `preload` is what modern_pmix_of() found.
[[nodiscard]] Result<std::unique_ptr<Helper>> start_pmix(const std::filesystem::path& program,
                                                         const std::filesystem::path& folder,
                                                         const std::string& preload, int errors);

}  // namespace pset::launch
