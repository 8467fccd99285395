// What the processes below this one have open, as far as /proc shows.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>

namespace pset::launch {

// The path of a file that one has locked, and that other nodes may have too.
[[nodiscard]] std::optional<std::string> find_locked_file();

// The IPv4 addresses at both ends of their TCP connections to other machines.
[[nodiscard]] std::set<uint32_t> connected_addresses();

}  // namespace pset::launch
