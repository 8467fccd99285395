// What a launcher and its pset-pmix say to each other, on the latter's standard input.
#pragma once

#include <filesystem>
#include <string>
#include <variant>
#include <vector>
#include "launch/pmi/server_events.hpp"
#include "launch/policy/world.hpp"
#include "os/helper_process.hpp"

namespace pset::launch {

// Names pset-pmix's folder. Other users can read a command line, and the path is secret.
constexpr const char* kFolderVariable = "PSET_PMIX_FOLDER";
// On pset-pmix's command line: the ranks load the same libpmix, of version 5 or later.
constexpr std::string_view kSameLibraryFlag = "--same-library";

// The node's hardware as hwloc describes it. A launcher's first pset-pmix writes it, above its
// world's folder.
[[nodiscard]] inline std::filesystem::path topology_file(const std::filesystem::path& folder) {
  return folder.parent_path() / "topology.xml";
}

// The oldest fence that the server has entered is over.
struct FenceOver {
  std::string bytes;  // every node's, end to end
  PSET_FIELDS(bytes)
};

// In place, a rank's neighbours may outlive it.
struct RankGone {
  uint32_t rank = 0;
  PSET_FIELDS(rank)
};

// The World comes first, and once.
using ToPmix = std::variant<World, FenceOver, RankGone>;

struct RankSettings {
  std::vector<std::string> settings;  // NAME=VALUE
  PSET_FIELDS(settings)
};

// The answer to the World: its local ranks can start, each with these in its environment.
struct Registered {
  std::vector<RankSettings> ranks;
  PSET_FIELDS(ranks)
};

using FromPmix = std::variant<Registered, ProtocolEvent>;

// A pset-pmix process, which serves one world. A libpmix server that has seen its clients die can
// deadlock, so each world gets a fresh one, started ahead of time.
// It keeps its files in `folder`, and prints to `errors`. `preload` is what modern_pmix_of() found.
[[nodiscard]] Result<std::unique_ptr<Helper>> start_pmix(const std::filesystem::path& program,
                                                         const std::filesystem::path& folder,
                                                         const std::string& preload, int errors);

}  // namespace pset::launch
