// Host lists as users write them, and name resolution (IPv4).
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "agreement/entry.hpp"

namespace pset {

constexpr size_t kMaxNameBytes = 255;  // of a host's name, and of a rack's

// Splits at commas and expands Slurm's brackets, keeping the order and leading zeros:
// "a,r[1-2]n[08-09,11]". At most kMaxNodes names. Nothing is resolved.
[[nodiscard]] Result<std::vector<std::string>> expand_hosts(std::string_view list);

// HOST[:PORT], by default on kDefaultPort. A name with several addresses gets the lowest that is
// not a loopback address, so that every daemon picks the same.
[[nodiscard]] Result<Address> resolve(std::string_view host);

// These three keep the order, name each host as it was written, and refuse an empty list and two
// hosts with one address.

// A list as for expand_hosts(), of HOST[:PORT].
[[nodiscard]] Result<std::vector<Host>> parse_host_list(std::string_view list);
// Lines of `LIST [RACK]`, with # comments. Errors begin with `origin` and the line's number.
[[nodiscard]] Result<std::vector<Host>> parse_hosts_file(std::string_view text,
                                                         std::string_view origin);
[[nodiscard]] Result<std::vector<Host>> read_hosts_file(const std::filesystem::path& path);

}  // namespace pset
