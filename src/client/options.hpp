// pset_options, checked and completed from the environment.
#pragma once

#include <filesystem>

#include "client/calls.hpp"

namespace pset {

struct ResolvedOptions {
  std::filesystem::path directory;
  AttachOptions attach;
};

// As pset_use_family() makes it.
[[nodiscard]] Family family_named(std::string_view name);

// NULL options are the defaults.
[[nodiscard]] Result<ResolvedOptions> resolve_options(const pset_options* options);

}  // namespace pset
