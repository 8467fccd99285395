// What the processes below this one have open, as far as /proc shows.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "os/subnet.hpp"

namespace pset::launch {

// The path of a file that one has locked, and that other nodes may have too.
[[nodiscard]] std::optional<std::string> find_locked_file();

// The addresses at both ends of their TCP connections to other machines.
[[nodiscard]] std::set<AnyIp> connected_addresses();

}  // namespace pset::launch
