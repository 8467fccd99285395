// The variables by which process managers tell a rank its place. Wrappers pick a device or a log
// file by them, so each must be the rank's own, and none the launcher's.
#pragma once

#include "launch/policy/world.hpp"
#include "os/spawn.hpp"

namespace pset::launch {

// Those of pset, Open MPI's mpirun and MPICH's Hydra; and those of a scheduler that we have
// ourselves. Without the scheduler they stay unset, since programs detect it by them.
[[nodiscard]] Variables rank_variables(const World& world, const LocalRank& rank);

// Whether a variable of ours ties this process to whatever started it: a process manager, or an
// outer world. `setting` is NAME=VALUE.
[[nodiscard]] bool is_of_outer_manager(std::string_view setting);

}  // namespace pset::launch
