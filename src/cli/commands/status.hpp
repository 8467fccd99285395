// A job's health as one daemon sees it, for `pset status` and `pset top`.
#pragma once

#include <string>

#include "cli/daemons.hpp"
#include "cli/output.hpp"

namespace pset::cli {

// For one world, or with no name for all.
[[nodiscard]] admin::GetStatus status_request(const std::string& world);
// Fails if the answer to that request lacks the world that it named.
void require_world(const Daemon& daemon, const std::string& world);
// Needs no quorum. The daemon's status must be the answer to that request.
[[nodiscard]] Json describe_job(const Daemon& daemon);
[[nodiscard]] std::string render_job(const Json& job);

}  // namespace pset::cli
