// What `pset flush` does, also for the commands that must not leave a commit only in memory.
#pragma once

#include "cli/daemons.hpp"

namespace pset::cli {

// Has the last commits of those worlds flushed side by side, and waits for all of them. They are
// named as in admin::GetStatus. If a flush fails, it throws once the others are over.
void flush_last_commits(const Daemon& daemon, const std::vector<std::string>& worlds);

}  // namespace pset::cli
