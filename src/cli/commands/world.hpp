// What the commands that act on a running MPI world share.
#pragma once

#include <string>

#include "cli/daemons.hpp"

namespace pset::cli {

// Any signal but a warning would end or stop ranks, which their launchers would take for a crash.
[[nodiscard]] int parse_warning(const std::string& text);
// Fails if the job has ended.
void require_running(const admin::Status& status);
// The world of that name, as of now. Without a name, the job must have just one that has not ended.
[[nodiscard]] WorldRecord choose_world(const Daemon& daemon, const std::string& name);

}  // namespace pset::cli
