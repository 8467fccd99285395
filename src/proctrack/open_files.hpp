// What the processes below this one have open, as far as /proc shows.
#pragma once

#include <sys/types.h>

#include <optional>
#include <set>
#include <string>

#include "os/subnet.hpp"

namespace pset::launch {

// The path of a file that one has locked, and that other nodes may have too. Only `root` and
// the processes below it count.
[[nodiscard]] std::optional<std::string> find_locked_file(pid_t root);

// The addresses at both ends of their TCP connections to other machines.
[[nodiscard]] std::set<AnyIp> connected_addresses();

// The RDMA devices that they have open, by such names as "uverbs0".
[[nodiscard]] std::set<std::string> open_verbs_devices();

}  // namespace pset::launch
