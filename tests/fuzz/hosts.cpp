// Host lists and hosts files, within their stated limits.
#include "wire/hosts.hpp"

#include <netdb.h>

#include "fuzz/dice.hpp"

using namespace pset;

// Takes the C library's place, so that made-up names never reach a name server.
extern "C" int getaddrinfo(const char* /*name*/, const char* /*service*/,
                           const addrinfo* /*wanted*/, addrinfo** /*found*/) {
  return EAI_NONAME;
}

PSET_FUZZER(text) {
  if (const auto names = expand_hosts(text)) {
    PSET_ASSERT(names->size() <= kMaxNodes);
    for (const std::string& name : *names) PSET_ASSERT(name.size() <= kMaxNameBytes);
  }
  for (const Host& host : parse_hosts_file(text, "hosts").value_or(std::vector<Host>())) {
    PSET_ASSERT(resolve(host.name).value() == host.address);
  }
}
