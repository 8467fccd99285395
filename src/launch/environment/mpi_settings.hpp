// What a rank finds in its environment, beside what the PMI and PMIx servers put there.
#pragma once

#include <filesystem>

#include "launch/policy/options.hpp"
#include "os/spawn.hpp"

namespace pset::launch {

// Whether this node has a network on which MPI needs no TCP.
[[nodiscard]] bool has_fabric();

// Clears our own environment, which our helpers inherit. What ties us to an outer process manager
// is dropped. What the user has exported for the program's libraries, and would break our helpers'
// own, is returned for Plan::exported.
[[nodiscard]] Variables clear_environment();

// For pset_world(). It goes with the world's folder, and no other world has one of that name.
[[nodiscard]] inline std::filesystem::path world_file_in(const std::filesystem::path& folder) {
  return folder / "world";
}

// The files that variables_for() names, but for the world's file, with their texts. `folder` is the
// world's own in /dev/shm.
[[nodiscard]] std::map<std::filesystem::path, std::string> files_for(
    const Plan& plan, const World& world, const std::filesystem::path& folder);

// `rank` is one of `world.local`.
[[nodiscard]] Variables variables_for(const Plan& plan, const World& world, const LocalRank& rank,
                                      const std::filesystem::path& folder);

}  // namespace pset::launch
