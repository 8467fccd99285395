// One node's process manager: it runs this node's part of each of the job's worlds.
#pragma once

#include "launch/policy/options.hpp"

namespace pset::launch {

// Runs until the job ends or the node leaves it, and returns the status to exit with. The daemon
// must have its job. Call it before any thread is started.
[[nodiscard]] Result<int> run_launcher(const Plan& plan);

}  // namespace pset::launch
