// The processes that `pset run` starts on its cluster: the ranks, or with --mpi their launchers.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "cli/run/child.hpp"
#include "cli/run/launch_flags.hpp"

namespace pset::cli {

struct Workload {
  struct Process {
    std::string name;  // "rank 3"
    Launch launch;
    std::filesystem::path pid_file;
    std::optional<uint32_t> rank;  // none for a launcher
  };

  std::vector<Process> processes;
};

struct Venue {
  std::filesystem::path state;
  uint32_t nodes = 0;
  uint32_t spare_nodes = 0;
};

// One for each rank that the layout names, and `spares` more, dealt to the nodes in turn.
[[nodiscard]] Workload ranks_for(const Venue& venue, const Layout& layout, uint32_t spares,
                                 const std::vector<std::string>& program);
// One on each node.
[[nodiscard]] Workload launchers_for(const Venue& venue, const Layout& layout, LaunchFlags flags,
                                     Duration grace, const std::vector<std::string>& program);

}  // namespace pset::cli
