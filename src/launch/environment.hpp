// What a rank finds in its environment, beside what the PMI-1 and PMIx servers put there.
#pragma once

#include <filesystem>

#include "launch/plan.hpp"
#include "launch/process.hpp"

namespace pset::launch {

// Removes from our own what another process manager, such as srun, or an outer world has put there.
void forget_other_managers();

// Of this process, for other processes of ours to open.
[[nodiscard]] std::string path_of(const Descriptor& file);

// `folder` is the world's own in /dev/shm, and `world_file` is for pset_world().
[[nodiscard]] Variables variables_for(const Plan& plan, const World& world, const LocalRank& rank,
                                      const std::filesystem::path& folder,
                                      const Descriptor& world_file);

// Adds those of `defaults` that the user has not set.
void add_defaults(Variables& variables, const Variables& defaults);

}  // namespace pset::launch
