// Where a job's nodes are, for a launcher.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "launch/affinity/binding.hpp"
#include "local/admin.hpp"

namespace pset::cli {

class JobHosts {
 public:
  // `first` is the first entry of the log in `dir`.
  JobHosts(std::filesystem::path dir, const Entry& first);

  // Nodes with loopback addresses are pretend nodes on one machine.
  [[nodiscard]] launch::MachinePart part_of(const admin::Status& daemon) const;
  // For a node that was added, it asks our daemon. Nothing if that does not answer.
  [[nodiscard]] std::optional<Host> host_of(NodeId node);

 private:
  std::filesystem::path dir_;
  std::vector<Host> hosts_;  // by node
  uint32_t first_nodes_ = 0;
};

}  // namespace pset::cli
