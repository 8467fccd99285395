// pset_options, checked and completed from the environment.
#pragma once

#include <filesystem>

#include "client/calls.hpp"
#include "directory/family.hpp"

namespace pset {

struct ResolvedOptions {
  std::filesystem::path directory;
  AttachOptions attach;
};

// NULL options are the defaults.
[[nodiscard]] Result<ResolvedOptions> resolve_options(const pset_options* options);

}  // namespace pset
