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

// For pset_world(). It goes with the world's folder, and no other world has one of that name.
[[nodiscard]] inline std::filesystem::path world_file_in(const std::filesystem::path& folder) {
  return folder / "world";
}

// `folder` is the world's own in /dev/shm.
[[nodiscard]] Variables variables_for(const Plan& plan, const World& world, const LocalRank& rank,
                                      const std::filesystem::path& folder);

// Adds those of `defaults` that the user has not set.
void add_defaults(Variables& variables, const Variables& defaults);

}  // namespace pset::launch
