// From hosts' names to their IPv4 addresses.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "agreement/entry.hpp"
#include "base/host_name.hpp"
#include "wire/hosts.hpp"

namespace pset {

using Ips = std::vector<uint32_t>;  // in host byte order

// Fails with PSET_NOT_FOUND if the name service has no answer.
[[nodiscard]] Result<Ips> look_up(const std::string& name);
[[nodiscard]] Ips addresses_of_this_machine();

struct NameService {
  std::function<Result<Ips>(const std::string&)> look_up = pset::look_up;
  std::function<Ips()> own_addresses = addresses_of_this_machine;
};

struct ResolvedHosts {
  std::vector<Host> hosts;            // in the order of the list
  std::vector<std::string> failures;  // why, for each that has an unknown_address()
};

// Nodes often see more addresses for their own name than others do, or only 127.0.1.1. So that all
// pick the same, each host gets its address that is nearest to that of the host with the fewest.
// Beside hosts that are elsewhere, a name for a loopback address means this machine. Fails if no
// name resolves, or two hosts have one address.
[[nodiscard]] Result<ResolvedHosts> resolve_hosts(const HostList& list,
                                                  const NameService& names = {});

// One more host, on the network that `beside` are on.
[[nodiscard]] Result<Address> resolve(const ListedHost& host, const std::vector<Host>& beside = {},
                                      const NameService& names = {});

}  // namespace pset
