// One node's process manager: it carries out what the Machine decides.
#pragma once

#include <functional>

#include "launch/plan.hpp"

namespace pset::launch {

// Whether the node is left without the job's other daemons for good. It must not wait.
using IsStranded = std::function<bool()>;

// Runs until the job ends or the node leaves it, and returns the status to exit with. The daemon
// must have its job. Call it before any thread is started.
[[nodiscard]] Result<int> run_launcher(const Plan& plan, const IsStranded& is_stranded);

}  // namespace pset::launch
