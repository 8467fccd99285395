#include "wire/resolver.hpp"

#include <arpa/inet.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netdb.h>

#include <algorithm>
#include <bit>
#include <memory>

namespace pset {
namespace {

uint32_t ip_in(const sockaddr* address) {
  return ntohl(reinterpret_cast<const sockaddr_in*>(address)->sin_addr.s_addr);
}

// Sorted and without repeats, and without loopback addresses if there are others.
Ips usable(Ips ips) {
  if (!std::ranges::all_of(ips, is_loopback)) std::erase_if(ips, is_loopback);
  std::ranges::sort(ips);
  ips.erase(std::unique(ips.begin(), ips.end()), ips.end());
  return ips;
}

// An address on the job's network: the lowest of the first host that has the fewest.
uint32_t landmark_of(const std::vector<Ips>& found) {
  const Ips& plainest = *std::ranges::min_element(found, {}, [](const Ips& ips) {
    return std::tuple(ips.empty(), !ips.empty() && is_loopback(ips[0]), ips.size());
  });
  return plainest[0];
}

// The lowest of those that share the longest prefix with it.
uint32_t nearest(const Ips& ips, uint32_t landmark) {
  return std::ranges::min(ips, {}, [&](uint32_t ip) { return std::bit_width(ip ^ landmark); });
}

// Debian maps a machine's own name to 127.0.1.1, where no other can reach it. It is then at one of
// this machine's addresses, and rather at one that no other host has `taken`.
uint32_t choose(const ListedHost& host, const Ips& ips, uint32_t landmark,
                const std::vector<Ips>& taken, const NameService& names) {
  const bool hidden = is_loopback(ips[0]) && !is_loopback(landmark) && !is_numeric(host.address) &&
                      host.address != "localhost";
  Ips own = hidden ? usable(names.own_addresses()) : Ips();
  if (own.empty()) return nearest(ips, landmark);
  Ips free = own;
  for (const Ips& other : taken) {
    std::erase_if(free, [&](uint32_t ip) { return std::ranges::binary_search(other, ip); });
  }
  return nearest(free.empty() ? own : free, landmark);
}

Result<> check_distinct(const std::vector<Host>& hosts) {
  std::vector<std::pair<Address, const Host*>> sorted;
  sorted.reserve(hosts.size());
  for (const Host& host : hosts) {
    if (ip_of(host.address) == INADDR_ANY) {
      return fail(PSET_BAD_ARGUMENT, "{:?} is not one host's address", host.name);
    }
    sorted.emplace_back(host.address, &host);
  }
  if (!std::ranges::is_sorted(sorted)) std::ranges::sort(sorted);
  const auto twin =
      std::ranges::adjacent_find(sorted, {}, [](const auto& one) { return one.first; });
  if (twin == sorted.end()) return {};
  return fail(PSET_BAD_ARGUMENT, "{} is listed twice, as {:?} and as {:?}", to_string(twin->first),
              twin[0].second->name, twin[1].second->name);
}

bool has_ipv6_address(const std::string& name) {
  const addrinfo wanted{.ai_family = AF_INET6, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (::getaddrinfo(name.c_str(), nullptr, &wanted, &found) != 0) return false;
  ::freeaddrinfo(found);
  return true;
}

}  // namespace

Result<Ips> look_up(const std::string& name) {
  if (in_addr literal{}; ::inet_pton(AF_INET, name.c_str(), &literal) == 1) {
    return Ips{ntohl(literal.s_addr)};
  }
  // The resolver would read 10.1.010.7 as octal, and 10.7 as 10.0.0.7.
  if (is_numeric(name)) {
    return fail(PSET_BAD_ARGUMENT, "{:?} is not a host's name or an IPv4 address", name);
  }
  const addrinfo wanted{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = ::getaddrinfo(name.c_str(), nullptr, &wanted, &found); error != 0) {
    return fail(PSET_NOT_FOUND, "cannot resolve {:?}: {}", name,
                has_ipv6_address(name) ? "it has no IPv4 address, and IPv6 is not supported"
                                       : ::gai_strerror(error));
  }
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(found, ::freeaddrinfo);
  Ips ips;
  for (const addrinfo* each = found; each != nullptr; each = each->ai_next) {
    ips.push_back(ip_in(each->ai_addr));
  }
  return ips;
}

Ips addresses_of_this_machine() {
  ifaddrs* found = nullptr;
  if (::getifaddrs(&found) != 0) return {};
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(found, ::freeifaddrs);
  Ips ips;
  for (const ifaddrs* each = found; each != nullptr; each = each->ifa_next) {
    if (each->ifa_addr == nullptr || each->ifa_addr->sa_family != AF_INET) continue;
    const uint32_t ip = ip_in(each->ifa_addr);
    if ((each->ifa_flags & IFF_UP) != 0 && !is_loopback(ip)) ips.push_back(ip);
  }
  return ips;
}

Result<ResolvedHosts> resolve_hosts(const HostList& list, const NameService& names) {
  ResolvedHosts resolved;
  std::vector<Ips> found;
  found.reserve(list.size());
  resolved.hosts.reserve(list.size());
  for (const ListedHost& host : list) {
    Result<Ips> ips = names.look_up(host.address);
    if (!ips && ips.error().status != PSET_NOT_FOUND) return tl::unexpected(ips.error());
    if (!ips) resolved.failures.push_back(ips.error().message);
    found.push_back(ips ? usable(*std::move(ips)) : Ips());
  }
  if (resolved.failures.size() == list.size()) {
    return fail(PSET_BAD_ARGUMENT, "{}", resolved.failures.at(0));
  }
  const uint32_t landmark = landmark_of(found);
  for (size_t at = 0; at < list.size(); ++at) {
    const Address address =
        found[at].empty()
            ? unknown_address(at)
            : make_address(choose(list[at], found[at], landmark, found, names), list[at].port);
    resolved.hosts.push_back({address, list[at].name, list[at].rack});
  }
  return check_distinct(resolved.hosts).map([&] { return std::move(resolved); });
}

Result<std::vector<Host>> parse_host_list(std::string_view list) {
  return parse_host_list(list, kDefaultPort)
      .and_then([](const HostList& listed) { return resolve_hosts(listed); })
      .and_then([](ResolvedHosts resolved) -> Result<std::vector<Host>> {
        if (!resolved.failures.empty()) return fail(PSET_BAD_ARGUMENT, "{}", resolved.failures[0]);
        return std::move(resolved.hosts);
      });
}

Result<Address> resolve(const ListedHost& host, const std::vector<Host>& beside,
                        const NameService& names) {
  const Result<Ips> ips = names.look_up(host.address);
  if (!ips) return fail(PSET_BAD_ARGUMENT, "{}", ips.error().message);
  std::vector<Ips> found;
  for (const Host& other : beside) {
    if (!is_unknown(other.address)) found.push_back({ip_of(other.address)});
  }
  found.push_back(usable(*ips));
  const uint32_t landmark = landmark_of(found);
  // The list may have this machine under another name, so no address counts as taken.
  return make_address(choose(host, found.back(), landmark, {}, names), host.port);
}

}  // namespace pset
