#include "wire/hosts.hpp"

#include <algorithm>
#include <array>
#include <bitset>
#include <cctype>
#include <charconv>
#include <optional>
#include <set>
#include <span>
#include <unordered_map>

#include "base/files.hpp"
#include "base/hash.hpp"
#include "base/host_name.hpp"

namespace pset {
namespace {

using Names = std::vector<std::string>;
constexpr auto kNowhere = std::string_view::npos;
constexpr size_t kUsualParts = 4;

auto too_many() { return fail(PSET_BAD_ARGUMENT, "there are more than {} hosts", kMaxHosts); }
auto too_long() { return fail(PSET_BAD_ARGUMENT, "a name is longer than {} bytes", kMaxNameBytes); }
auto no_name(std::string_view text) {
  return fail(PSET_BAD_ARGUMENT, "{:?} is not a host's name", text);
}

bool is_ipv6(std::string_view text) { return std::ranges::count(text, ':') > 1; }
auto no_ipv6(std::string_view text) {
  return fail(PSET_BAD_ARGUMENT, "{:?} is not HOST[:PORT]; IPv6 is not supported", text);
}

std::optional<uint32_t> parse_number(std::string_view text) {
  uint32_t number = 0;
  const auto [rest, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc{} || rest != text.end()) return std::nullopt;
  return number;
}

// Splits at any of `separators`, except inside brackets.
std::vector<std::string_view> split(std::string_view text, std::string_view separators) {
  std::vector<std::string_view> parts;
  parts.reserve(kUsualParts);
  std::bitset<256> separates;
  for (const unsigned char letter : separators) separates[letter] = true;
  size_t start = 0;
  bool inside = false;
  for (size_t at = 0; at < text.size(); ++at) {
    if (text[at] == '[' || text[at] == ']') inside = text[at] == '[';
    if (inside || !separates[static_cast<unsigned char>(text[at])]) continue;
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
    if (from.size() > kMaxNameBytes) return too_long();
    if (numbers.size() + (*last - *first) >= kMaxHosts) return too_many();
    for (uint64_t number = *first; number <= *last; ++number) {
      numbers.push_back(fmt::format("{:0{}}", number, from.size()));
    }
  }
  return numbers;
}

// Every head followed by every tail.
Result<Names> combine(const Names& heads, std::string_view between, const Names& tails) {
  if (heads.size() * tails.size() > kMaxHosts) return too_many();
  const auto longest = [](const Names& names) {
    return std::ranges::max_element(names, {}, &std::string::size)->size();
  };
  if (longest(heads) + between.size() + longest(tails) > kMaxNameBytes) return too_long();
  Names names;
  for (const std::string& head : heads) {
    for (const std::string& tail : tails) names.emplace_back(head).append(between).append(tail);
  }
  return names;
}

Result<Names> expand_pattern(std::string_view pattern) {
  if (pattern.find('[') == kNowhere && pattern.find(']') == kNowhere &&
      pattern.size() <= kMaxNameBytes)
    return Names(&pattern, &pattern + 1);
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

std::string place_of(const ListedHost& host) {
  std::string place = lowered(host.host);
  place += ':';
  place += std::to_string(host.port);
  return place;
}

// Quotes, semicolons and byte order marks come from spreadsheets, and from files that were joined.
bool may_be_in_a_name(char letter) {
  return letter > ' ' && letter <= '~' && std::string_view(";\"'").find(letter) == kNowhere;
}

// Ports below this need privileges, and MPICH writes a number of processes in the same place.
constexpr uint16_t kLowestPort = 1024;

// "slots = 4" gives "slots=4".
std::string close_up(std::string_view line) {
  std::string text;
  for (const std::string_view word : split_words(line, " \t\r")) {
    if (!text.empty() && !text.ends_with('=') && !word.starts_with('=')) text += ' ';
    text += word;
  }
  return text;
}

// As in "n2:16".
bool has_count_or_port(std::string_view word) {
  const size_t colon = word.rfind(':');
  return colon != kNowhere && parse_number(word.substr(colon + 1));
}

// What a line of a hosts file says of its hosts.
struct Details {
  std::string_view rack;
  std::string_view address;
  std::string_view number;      // a rack, or Open MPI's short form of `slots`
  std::set<std::string> given;  // keys; the empty one stands for a number

  Result<> add(std::string_view word) {
    // How many processes an MPI launcher is to start there, and how. Its `port` is that of ssh.
    constexpr std::array kForLaunchers{"slots",
                                       "max_slots",
                                       "slots_max",
                                       "count",
                                       "max_count",
                                       "count_max",
                                       "cpu",
                                       "max_cpu",
                                       "cpu_max",
                                       "user",
                                       "username",
                                       "user_name",
                                       "port",
                                       "binding",
                                       "boards",
                                       "sockets",
                                       "sockets_per_board",
                                       "cores",
                                       "cores_per_socket"};
    const size_t equals = word.find('=');
    std::string key(word.substr(0, equals));
    std::ranges::replace(key, '-', '_');
    if (word.size() > kMaxNameBytes) {
      return too_long();
    }
    // "n1 16 n2 16" would be one host, in a rack called n2.
    const bool is_count = parse_number(word).has_value();
    if ((is_count || equals != kNowhere) && !given.insert(is_count ? "" : key).second) {
      return fail(PSET_BAD_ARGUMENT,
                  "{:?} is a second {} on this line; give each host its own line", word,
                  is_count ? "count" : key);
    }
    if (is_count) {
      number = word;
    } else if (rack.empty() && (equals == kNowhere || (key == "rack" && !word.ends_with('=')))) {
      rack = word.substr(equals + 1);
    } else if (equals != kNowhere && (key == "address" || key == "ifhn") && !word.ends_with('=')) {
      address = word.substr(equals + 1);
    } else if (equals == kNowhere || std::ranges::count(kForLaunchers, key) == 0) {
      return fail(PSET_BAD_ARGUMENT, "expected HOST[:PORT] [RACK] [address=ADDRESS], not {:?}",
                  word);
    }
    return {};
  }
};

class HostCollector {
 public:
  HostCollector(uint16_t default_port, bool merges_repeats)
      : default_port_(default_port), merges_repeats_(merges_repeats) {}

  void reserve(size_t hosts) {
    hosts_.reserve(std::min<size_t>(hosts, kMaxHosts));
    positions_.reserve(hosts_.capacity());
  }

  Result<> add_list(std::string_view list, const Details& details = {}) {
    const Result<Names> names = expand_hosts(list);
    if (!names) return tl::unexpected(names.error());
    // A host may have a line for each core, but ranges repeated like that would take hours.
    from_ranges_ += names->size() - std::min(names->size(), list.size());
    if (from_ranges_ > 16 * kMaxHosts)
      return fail(PSET_BAD_ARGUMENT, "its ranges repeat too many hosts");
    for (const std::string& name : *names) {
      Result<> added = parse_host(name, default_port_).and_then([&](ListedHost&& host) {
        host.rack = details.rack;
        if (!details.address.empty()) host.address = details.address;
        if (!details.number.empty()) numbers_.try_emplace(place_of(host), details.number);
        return add(std::move(host));
      });
      if (!added) return added;
    }
    return {};
  }

  Result<> add_line(std::string_view line) {
    line = line.substr(0, std::min(line.find('#'), line.find("//")));
    std::string closed;
    if (line.find('=') != kNowhere) line = closed = close_up(line);
    const auto words = split_words(line, " \t\r");
    if (words.empty()) return {};
    if (words.size() > 1 && words[0].ends_with(',')) {
      return fail(PSET_BAD_ARGUMENT, "a list has no spaces in it, and {:?} is no rack", words[1]);
    }
    Details details;
    for (const std::string_view word : std::span(words).subspan(1)) {
      if (Result<> added = details.add(word); !added) return added;
    }
    if (has_count_or_port(words[0]) && has_count_or_port(details.rack) &&
        !details.given.contains("rack")) {
      return fail(PSET_BAD_ARGUMENT,
                  "{:?} is a second host on this line; give it its own line, or write rack={}",
                  details.rack, details.rack);
    }
    return add_list(words[0], details);
  }

  Result<HostList> take(std::string_view origin) {
    if (hosts_.empty()) return fail(PSET_BAD_ARGUMENT, "{} names no host", origin);
    take_numbers_for_racks();
    return std::move(hosts_);
  }

 private:
  // One number for all is a count of slots, and as a rack it would tell no hosts apart.
  void take_numbers_for_racks() {
    const auto is_first = [&](const auto& item) { return item.second == numbers_.begin()->second; };
    if (std::ranges::all_of(numbers_, is_first)) return;
    for (const auto& [place, number] : numbers_) {
      std::string& rack = hosts_[positions_.at(place)].rack;
      if (rack.empty()) rack = number;
    }
  }

  Result<> add(ListedHost&& host) {
    const auto [known, fresh] = positions_.emplace(place_of(host), hosts_.size());
    if (fresh) {
      if (hosts_.size() == kMaxHosts) return too_many();
      hosts_.push_back(std::move(host));
      return {};
    }
    if (!merges_repeats_) return fail(PSET_BAD_ARGUMENT, "{} is listed twice", known->first);
    const ListedHost& first = hosts_[known->second];
    if (first.rack == host.rack && first.address == host.address) return {};
    return fail(PSET_BAD_ARGUMENT, "{} is listed twice, with different racks or addresses",
                known->first);
  }

  uint16_t default_port_;
  bool merges_repeats_;
  size_t from_ranges_ = 0;
  HostList hosts_;
  std::unordered_map<std::string, size_t> positions_;
  std::unordered_map<std::string, std::string> numbers_;
};

}  // namespace

Result<Names> expand_hosts(std::string_view list) {
  Names all;
  for (const std::string_view pattern : split_words(list, ", \t\r\n")) {
    if (is_ipv6(pattern)) return no_ipv6(pattern);
    Result<Names> names = expand_pattern(pattern);
    if (!names) return fail(PSET_BAD_ARGUMENT, "in {:?}: {}", pattern, names.error().message);
    if (all.size() + names->size() > kMaxHosts) return too_many();
    std::ranges::move(*names, std::back_inserter(all));
  }
  return all;
}

Result<ListedHost> parse_host(std::string_view text, uint16_t default_port) {
  if (is_ipv6(text)) return no_ipv6(text);
  const std::string_view written = text;
  text.remove_prefix(text.rfind('@') + 1);  // Open MPI's USER@HOST
  const std::string host(text.substr(0, text.find(':')));
  if (host.empty() || host.starts_with('^') || written.starts_with('^') ||
      written.find('/') != kNowhere) {
    return no_name(written);
  }
  if (host == text) return ListedHost{host, host, default_port, host};
  const auto number = parse_number(text.substr(host.size() + 1));
  if (!number || *number == 0 || *number > UINT16_MAX) {
    return fail(PSET_BAD_ARGUMENT, "the port in {:?} must be from 1 to 65535", text);
  }
  if (*number < kLowestPort) return ListedHost{host, host, default_port, host};
  return ListedHost{std::string(text), host, static_cast<uint16_t>(*number), host};
}

Result<> check_names(const HostList& hosts) {
  for (const ListedHost& host : hosts) {
    if (!std::ranges::all_of(host.name, may_be_in_a_name)) return no_name(host.name);
  }
  return {};
}

bool same_place(const ListedHost& one, const ListedHost& other) {
  return one.port == other.port && lowered(one.host) == lowered(other.host);
}

uint64_t digest_of(const HostList& hosts) {
  uint64_t digest = 0;
  for (const ListedHost& host : hosts) digest = hash_bytes(place_of(host), digest);
  return digest;
}

Result<HostList> parse_host_list(std::string_view list, uint16_t default_port) {
  HostCollector hosts(default_port, false);
  return hosts.add_list(list).and_then([&] { return hosts.take("the host list"); });
}

Result<HostList> parse_hosts_file(std::string_view text, std::string_view origin,
                                  uint16_t default_port) {
  HostCollector hosts(default_port, true);
  hosts.reserve(std::ranges::count(text, '\n') + 1);
  for (size_t number = 1; !text.empty(); ++number) {
    const std::string_view line = text.substr(0, text.find('\n'));
    if (const Result<> added = hosts.add_line(line); !added) {
      return fail(PSET_BAD_ARGUMENT, "{}:{}: {}", origin, number, added.error().message);
    }
    text.remove_prefix(std::min(line.size() + 1, text.size()));
  }
  return hosts.take(origin);
}

Result<HostList> read_hosts_file(const std::filesystem::path& path, uint16_t default_port) {
  return read_text_file(path).and_then(
      [&](const std::string& text) { return parse_hosts_file(text, path.string(), default_port); });
}

}  // namespace pset
