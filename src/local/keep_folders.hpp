// Where a launcher with --keep puts its ranks' folders.
//
// Ranks of the MPI library outlive worlds. Their $PSET_KEEP is a link in `root`, which the library
// turns to the rank's home at each rebuild. So a seal always reaches the world that computed it.
#pragma once

#include <filesystem>
#include <string>

namespace pset::keep_folders {

[[nodiscard]] inline std::filesystem::path homes_in(const std::filesystem::path& root,
                                                    uint64_t version) {
  return root / ("world." + std::to_string(version));
}

[[nodiscard]] inline std::filesystem::path home_in(const std::filesystem::path& homes,
                                                   uint32_t rank) {
  return homes / std::to_string(rank);
}

// A symbolic link that appears once the homes are ready. It holds the number of their `last`, or
// PSET_NO_VALUE.
[[nodiscard]] inline std::filesystem::path kept_link_in(const std::filesystem::path& homes) {
  return homes / "kept";
}

}  // namespace pset::keep_folders
