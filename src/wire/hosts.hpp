// Host lists as users write them. resolver.hpp finds their addresses.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "agreement/entry.hpp"
#include "base/address.hpp"
#include "base/result.hpp"

namespace pset {

constexpr size_t kMaxNameBytes = 255;  // of a host's name, a rack's and a job's

struct ListedHost {
  std::string name;  // HOST[:PORT], as it was written
  std::string host;
  uint16_t port = 0;
  std::string address;  // what to look up: `host`, unless its line gives an address
  std::string rack;
};
using HostList = std::vector<ListedHost>;

// Splits at commas and expands Slurm's brackets, keeping the order and leading zeros:
// "a,r[1-2]n[08-09,11]". At most kMaxHosts names.
[[nodiscard]] Result<std::vector<std::string>> expand_hosts(std::string_view list);

// HOST[:PORT]. A number below 1024 is no port but MPICH's count of processes, and is dropped.
[[nodiscard]] Result<ListedHost> parse_host(std::string_view text,
                                            uint16_t default_port = kDefaultPort);

// Refuses a name with what a spreadsheet or the joining of files has added.
[[nodiscard]] Result<> check_names(const HostList& hosts);

// Whether host and port are the same.
[[nodiscard]] bool same_place(const ListedHost& one, const ListedHost& other);
// Of the hosts and ports in order. It stays the same whatever becomes of their names' addresses.
[[nodiscard]] uint64_t digest_of(const HostList& hosts);

// These three keep the order, and refuse an empty list.

// A list as for expand_hosts(), of HOST[:PORT], with no repeats.
[[nodiscard]] Result<HostList> parse_host_list(std::string_view list, uint16_t default_port);
// The same, resolved; every name must have an address.
[[nodiscard]] Result<std::vector<Host>> parse_host_list(std::string_view list);
// Lines of `LIST [RACK] [address=ADDRESS]`, with # comments. The files of PBS, MPICH and Open MPI
// will do: a repeated host counts once, and `slots=16` and the like are skipped. Errors begin with
// `origin` and the line's number.
[[nodiscard]] Result<HostList> parse_hosts_file(std::string_view text, std::string_view origin,
                                                uint16_t default_port = kDefaultPort);
[[nodiscard]] Result<HostList> read_hosts_file(const std::filesystem::path& path,
                                               uint16_t default_port = kDefaultPort);

}  // namespace pset
