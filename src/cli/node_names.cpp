#include "cli/node_names.hpp"

#include <algorithm>
#include <map>
#include <regex>

#include "base/address.hpp"
#include "base/host_name.hpp"
#include "cli/words.hpp"
#include "wire/hosts.hpp"

namespace pset::cli {
namespace {

using Seats = std::vector<NodeId>;

class Names {
 public:
  explicit Names(const std::vector<admin::Seat>& roster) : roster_(roster) {
    for (NodeId node; node.value < roster.size(); node = node.next()) {
      const Host& host = roster[node.value].host;
      const std::string address = to_string(host.address);
      const std::string machine = without_port(host.name);
      const std::string brief = without_domain(machine);
      std::vector names{host.name, machine, brief};
      if (!is_unknown(host.address)) {
        const uint16_t port = port_of(host.address);
        names.insert(names.end(),
                     {address, without_port(address), fmt::format("{}:{}", machine, port),
                      fmt::format("{}:{}", brief, port)});
      }
      for (const std::string& name : names) {
        Seats& seats = seats_[name];
        if (seats.empty() || seats.back() != node) seats.push_back(node);
      }
    }
  }

  void add(const std::string& word, Bitmap& named) const {
    if (const Result<Runs> numbers = parse_ranges(word); numbers && !numbers->empty()) {
      return add_numbers(word, *numbers, named);
    }
    const std::vector<std::string> names = must(expand_hosts(word));
    if (names.empty()) throw Failure(PSET_BAD_ARGUMENT, "{:?} names no node", word);
    for (const std::string& name : names) named.set(seat_named(name));
  }

 private:
  void add_numbers(const std::string& word, const Runs& numbers, Bitmap& named) const {
    // Whoever types 010 is likely to be thinking of nid010, which is seldom node 10.
    static const std::regex kPadded(R"((^|\D)0\d)");
    if (std::regex_search(word, kPadded)) {
      if (seats_.contains(word)) return named.set(seat_named(word));
      throw Failure(PSET_BAD_ARGUMENT,
                    "{:?} is no host's name, and a node's number has no leading zero", word);
    }
    Bitmap numbered;
    for_each_number(numbers, [&](uint32_t number) { numbered.set(seat_numbered(number)); });
    for (const std::string& part : split_at_commas(word)) refuse_if_also_a_host(part);
    named.merge(numbered);
  }

  void refuse_if_also_a_host(const std::string& number) const {
    if (!seats_.contains(number)) return;
    const NodeId host = seat_named(number);
    if (std::to_string(host.value) == number) return;
    throw Failure(PSET_BAD_ARGUMENT, "{} is both a number and the name of {}; give an address",
                  number, describe(host));
  }

  [[nodiscard]] NodeId seat_numbered(uint32_t number) const {
    if (number >= roster_.size()) {
      throw Failure(PSET_NOT_FOUND, "no node {}: this job's nodes are 0-{}", number,
                    roster_.size() - 1);
    }
    const NodeId present = successor(NodeId(number));
    if (present.value == number) return present;
    throw Failure(PSET_BAD_ARGUMENT, "node {} is retired, and {} has joined again as node {}",
                  number, roster_[number].host.name, present.value);
  }

  // The seat itself, unless it is retired and its host is back under that name. Its address may be
  // another host's by now.
  [[nodiscard]] NodeId successor(NodeId node) const {
    const admin::Seat& seat = roster_[node.value];
    if (!seat.retired) return node;
    NodeId newest = node;
    for (const NodeId other : unretired(seats_.at(seat.host.name))) {
      if (roster_[other.value].host.name == seat.host.name) newest = std::max(newest, other);
    }
    return newest;
  }

  // Any domain will do for a host that the roster has without one.
  [[nodiscard]] std::map<std::string, Seats>::const_iterator find(const std::string& name) const {
    if (seats_.contains(name) || is_numeric(without_port(name))) return seats_.find(name);
    const auto found = seats_.find(without_domain(name));
    const auto has_domain = [&](NodeId node) {
      return roster_[node.value].host.name.find('.') != std::string::npos;
    };
    return found == seats_.end() || std::ranges::any_of(found->second, has_domain) ? seats_.end()
                                                                                   : found;
  }

  [[nodiscard]] NodeId seat_named(const std::string& name) const {
    const auto found = find(name);
    if (found == seats_.end()) {
      std::vector<std::string> known(roster_.size());
      std::ranges::transform(roster_, known.begin(), [](auto& seat) { return seat.host.name; });
      throw unknown_name("node", name, known);
    }
    const Seats present = unretired(found->second);
    if (present.size() <= 1) return present.empty() ? successor(found->second.back()) : present[0];
    std::vector<std::string> meanings;
    for (const NodeId node : present) meanings.push_back(describe(node));
    throw Failure(PSET_BAD_ARGUMENT, "{:?} could mean {}; give a number or an address", name,
                  list_some(meanings));
  }

  [[nodiscard]] Seats unretired(Seats seats) const {
    std::erase_if(seats, [&](NodeId node) { return roster_[node.value].retired; });
    return seats;
  }

  [[nodiscard]] std::string describe(NodeId node) const {
    return fmt::format("node {} at {}", node.value, to_string(roster_[node.value].host.address));
  }

  const std::vector<admin::Seat>& roster_;
  std::map<std::string, Seats> seats_;  // by every name that one goes by, oldest first
};

}  // namespace

Bitmap find_nodes(const std::vector<admin::Seat>& roster, const std::vector<std::string>& words) {
  const Names names(roster);
  Bitmap named;
  for (const std::string& word : words) names.add(word, named);
  return named;
}

std::vector<std::string> hosts_of(const std::vector<admin::Seat>& roster, const Bitmap& nodes) {
  std::vector<std::string> hosts;
  nodes.for_each([&](NodeId node) {
    if (node.value < roster.size()) hosts.push_back(roster[node.value].host.name);
  });
  return hosts;
}

}  // namespace pset::cli
