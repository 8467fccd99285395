// Host lists and hosts files, within their stated limits.
#include "wire/hosts.hpp"

#include "fuzz/dice.hpp"

using namespace pset;

PSET_FUZZER(text) {
  if (const auto names = expand_hosts(text)) {
    PSET_ASSERT(names->size() <= kMaxHosts);
    for (const std::string& name : *names) PSET_ASSERT(name.size() <= kMaxNameBytes);
  }
  for (const ListedHost& host : parse_hosts_file(text, "hosts").value_or(HostList())) {
    PSET_ASSERT(same_place(parse_host(host.name).value(), host));
  }
}
