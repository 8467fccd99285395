#include "wire/hosts.hpp"

#include <arpa/inet.h>
#include <netdb.h>

#include <algorithm>
#include <charconv>
#include <memory>
#include <unordered_map>

#include "base/address.hpp"
#include "base/files.hpp"

namespace pset {
namespace {

using Names = std::vector<std::string>;
constexpr auto kNowhere = std::string_view::npos;

auto too_many() { return fail(PSET_BAD_ARGUMENT, "there are more than {} hosts", kMaxNodes); }

std::optional<uint32_t> parse_number(std::string_view text) {
  uint32_t number = 0;
  const auto [rest, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc{} || rest != text.end()) return std::nullopt;
  return number;
}

// Splits at any of `separators`, except inside brackets.
std::vector<std::string_view> split(std::string_view text, std::string_view separators) {
  std::vector<std::string_view> parts;
  size_t start = 0;
  bool inside = false;
  for (size_t at = 0; at < text.size(); ++at) {
    if (text[at] == '[' || text[at] == ']') inside = text[at] == '[';
    if (inside || separators.find(text[at]) == kNowhere) continue;
    parts.push_back(text.substr(start, at - start));
    start = at + 1;
  }
  parts.push_back(text.substr(start));
  return parts;
}

std::vector<std::string_view> split_words(std::string_view text, std::string_view separators) {
  std::vector<std::string_view> words = split(text, separators);
  std::erase(words, "");
  return words;
}

// "08-10,12" gives 08, 09, 10 and 12.
Result<Names> expand_bracket(std::string_view ranges) {
  Names numbers;
  for (const std::string_view range : split(ranges, ",")) {
    const std::string_view from = range.substr(0, range.find('-'));
    const auto first = parse_number(from);
    const auto last = from == range ? first : parse_number(range.substr(from.size() + 1));
    if (!first || !last || *last < *first) {
      return fail(PSET_BAD_ARGUMENT, "{:?} is not a number or a rising range such as 001-128",
                  range);
    }
    if (numbers.size() + (*last - *first) >= kMaxNodes) return too_many();
    for (uint64_t number = *first; number <= *last; ++number) {
      numbers.push_back(fmt::format("{:0{}}", number, from.size()));
    }
  }
  return numbers;
}

// Every head followed by every tail.
Result<Names> combine(const Names& heads, std::string_view between, const Names& tails) {
  if (heads.size() * tails.size() > kMaxNodes) return too_many();
  if (heads.back().size() + between.size() + tails.back().size() > kMaxNameBytes) {
    return fail(PSET_BAD_ARGUMENT, "a name is longer than {} bytes", kMaxNameBytes);
  }
  Names names;
  for (const std::string& head : heads) {
    for (const std::string& tail : tails) names.emplace_back(head).append(between).append(tail);
  }
  return names;
}

Result<Names> expand_pattern(std::string_view pattern) {
  Result<Names> names = Names{""};
  while (names) {
    const size_t open = pattern.find('[');
    const size_t close = pattern.find(']');
    if (open == close) return combine(*names, pattern, {""});
    if (close < open || close == kNowhere) return fail(PSET_BAD_ARGUMENT, "brackets do not match");
    names = expand_bracket(pattern.substr(open + 1, close - open - 1)).and_then([&](auto numbers) {
      return combine(*names, pattern.substr(0, open), numbers);
    });
    pattern.remove_prefix(close + 1);
  }
  return names;
}

Result<uint32_t> look_up(const std::string& name) {
  if (in_addr literal{}; ::inet_pton(AF_INET, name.c_str(), &literal) == 1) {
    return ntohl(literal.s_addr);
  }
  // The resolver would read 10.1.010.7 as octal, and 10.7 as 10.0.0.7.
  if (name.find_first_not_of("0123456789.") == kNowhere) {
    return fail(PSET_BAD_ARGUMENT, "{:?} is not a host's name or an IPv4 address", name);
  }
  const addrinfo wanted{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = ::getaddrinfo(name.c_str(), nullptr, &wanted, &found); error != 0) {
    return fail(PSET_BAD_ARGUMENT, "cannot resolve {:?}: {}", name, ::gai_strerror(error));
  }
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(found, ::freeaddrinfo);
  std::vector<uint32_t> ips;
  for (const addrinfo* each = found; each != nullptr; each = each->ai_next) {
    ips.push_back(ntohl(reinterpret_cast<const sockaddr_in*>(each->ai_addr)->sin_addr.s_addr));
  }
  return std::ranges::min(ips, {}, [](uint32_t ip) { return std::pair(is_loopback(ip), ip); });
}

class HostCollector {
 public:
  Result<> add_list(std::string_view list, std::string_view rack) {
    Result<Names> names = expand_hosts(list);
    if (!names) return tl::unexpected(names.error());
    for (std::string& name : *names) {
      Result<> added = resolve(name).and_then([&](Address address) {
        return add({address, std::move(name), std::string(rack)});
      });
      if (!added) return added;
    }
    return {};
  }

  Result<> add_line(std::string_view line) {
    const auto words = split_words(line.substr(0, line.find('#')), " \t\r");
    if (words.empty()) return {};
    if (words.size() > 2) return fail(PSET_BAD_ARGUMENT, "expected HOST[:PORT] [RACK]");
    const std::string_view rack = words.size() == 2 ? words[1] : "";
    // Neither a list with spaces in it nor an MPI host file's "slots=16" names a rack.
    if (!rack.empty() && (words[0].ends_with(',') || rack.find('=') != kNowhere)) {
      return fail(PSET_BAD_ARGUMENT, "expected HOST[:PORT] [RACK], and {:?} is no rack", rack);
    }
    if (rack.size() > kMaxNameBytes) {
      return fail(PSET_BAD_ARGUMENT, "the rack's name is longer than {} bytes", kMaxNameBytes);
    }
    return add_list(words[0], rack);
  }

  Result<std::vector<Host>> take(std::string_view origin) {
    if (hosts_.empty()) return fail(PSET_BAD_ARGUMENT, "{} names no host", origin);
    return std::move(hosts_);
  }

 private:
  Result<> add(Host host) {
    if (hosts_.size() == kMaxNodes) return too_many();
    if (ip_of(host.address) == INADDR_ANY) {
      return fail(PSET_BAD_ARGUMENT, "{:?} is not one host's address", host.name);
    }
    const auto [known, fresh] = positions_.emplace(host.address, hosts_.size());
    if (!fresh) {
      return fail(PSET_BAD_ARGUMENT, "{} is listed twice, as {:?} and as {:?}",
                  to_string(host.address), hosts_[known->second].name, host.name);
    }
    hosts_.push_back(std::move(host));
    return {};
  }

  std::vector<Host> hosts_;
  std::unordered_map<Address, size_t> positions_;
};

}  // namespace

Result<Names> expand_hosts(std::string_view list) {
  Names all;
  for (const std::string_view pattern : split_words(list, ", \t\r\n")) {
    Result<Names> names = expand_pattern(pattern);
    if (!names) return fail(PSET_BAD_ARGUMENT, "in {:?}: {}", pattern, names.error().message);
    if (all.size() + names->size() > kMaxNodes) return too_many();
    std::ranges::move(*names, std::back_inserter(all));
  }
  return all;
}

Result<Address> resolve(std::string_view host) {
  if (std::ranges::count(host, ':') > 1) {
    return fail(PSET_BAD_ARGUMENT, "{:?} is not HOST[:PORT]; IPv6 is not supported", host);
  }
  const std::string name(host.substr(0, host.find(':')));
  const auto port = name == host ? kDefaultPort : parse_number(host.substr(name.size() + 1));
  if (!port || *port == 0 || *port > UINT16_MAX) {
    return fail(PSET_BAD_ARGUMENT, "the port in {:?} must be from 1 to 65535", host);
  }
  return look_up(name).map([number = *port](uint32_t ip) { return make_address(ip, number); });
}

Result<std::vector<Host>> parse_host_list(std::string_view list) {
  HostCollector hosts;
  return hosts.add_list(list, "").and_then([&] { return hosts.take("the host list"); });
}

Result<std::vector<Host>> parse_hosts_file(std::string_view text, std::string_view origin) {
  HostCollector hosts;
  for (size_t number = 1; !text.empty(); ++number) {
    const std::string_view line = text.substr(0, text.find('\n'));
    if (const Result<> added = hosts.add_line(line); !added) {
      return fail(PSET_BAD_ARGUMENT, "{}:{}: {}", origin, number, added.error().message);
    }
    text.remove_prefix(std::min(line.size() + 1, text.size()));
  }
  return hosts.take(origin);
}

Result<std::vector<Host>> read_hosts_file(const std::filesystem::path& path) {
  return read_text_file(path).and_then(
      [&](const std::string& text) { return parse_hosts_file(text, path.string()); });
}

}  // namespace pset
