// What a launcher exits with, once its ranks are gone and their output is written.
#pragma once

#include "launch/policy/options.hpp"
#include "local/supervision_client.hpp"

namespace pset::launch {

// Reports that nothing more is at stake here. If the launcher quit for the job's end, it waits for
// the job's status, which a loss on any node can still change. `signals` is a signalfd.
[[nodiscard]] Result<int> await_exit_status(const Plan& plan, SupervisorLink& link, Quit quit,
                                            std::optional<int> ended_with,
                                            const Descriptor& signals);

// Says how often the job was restarted, since each restart may have run some steps again. It does
// so only if `own`, this launcher's last world, is the job's last and has its rank 0 here.
void tell_of_success(const World& own, const WorldState& logged);

}  // namespace pset::launch
