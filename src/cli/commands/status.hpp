// A job's health as one daemon sees it, for `pset status` and `pset top`.
#pragma once

#include <string>

#include "cli/daemons.hpp"
#include "cli/output.hpp"

namespace pset::cli {

// Needs no quorum. The daemon's status must have its roster.
[[nodiscard]] Json describe_job(const Daemon& daemon);
[[nodiscard]] std::string render_job(const Json& job);

}  // namespace pset::cli
