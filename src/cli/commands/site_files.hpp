// What a site's files say of its hosts: their racks, and their addresses. Each may cover more hosts
// than a job has.
#pragma once

#include <string>
#include <unordered_map>

namespace pset::cli {

using ByHost = std::unordered_map<std::string, std::string>;  // in lower case

// Lines of `HOSTS RACK`, Slurm's topology.conf, or the output of `scontrol show topology`. A host
// in two racks belongs to the first.
[[nodiscard]] ByHost read_racks(const std::string& path);
// Lines of `HOST ADDRESS`, slurm.conf, or the output of `scontrol --oneliner show nodes`.
[[nodiscard]] ByHost read_addresses(const std::string& path);

}  // namespace pset::cli
