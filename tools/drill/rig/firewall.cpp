#include "rig/firewall.hpp"

#include <fmt/format.h>

#include <cmath>
#include <set>

#include "rig/child.hpp"
#include "rig/deafen.hpp"
#include "rig/system.hpp"

namespace pset::drill {
namespace {

constexpr const char* kNft = "/usr/sbin/nft";  // not in an ordinary user's PATH
constexpr int kDraws = 1000000;

std::string match(std::string_view field, const Addresses& addresses) {
  if (addresses.listed.empty()) return "";
  std::set<std::string> elements;
  for (const uint32_t address : addresses.listed) elements.insert(dotted(address));
  return fmt::format("ip {} {}{{ {} }} ", field, addresses.all_but ? "!= " : "",
                     fmt::join(elements, ", "));
}

bool is_nobody(const Addresses& addresses) {
  return addresses.listed.empty() && !addresses.all_but;
}

std::string rule(const Drop& drop) {
  const std::string addresses = match("saddr", drop.from) + match("daddr", drop.to);
  std::string chance;
  if (drop.probability < 1) {
    const int64_t dropped = std::min<int64_t>(std::llround(drop.probability * kDraws), kDraws - 1);
    chance = fmt::format("numgen random mod {} < {} ", kDraws, dropped);
  }
  if (drop.burst.count() > 0) {
    return fmt::format(
        "    ip saddr . ip daddr @bursts drop\n"
        "    {}{}add @bursts {{ ip saddr . ip daddr timeout {}ms }} drop\n",
        addresses, chance, drop.burst.count());
  }
  if (drop.port == 0) return fmt::format("    {}{}drop\n", addresses, chance);
  return fmt::format("    {0}tcp dport {1} {3}{2}drop\n    {0}udp dport {1} {2}drop\n", addresses,
                     drop.port, chance, drop.only_new ? "tcp flags & (syn | ack) == syn " : "");
}

std::string exemptions(const Scope& scope) {
  return fmt::format(
      "    ip daddr != {0} accept\n    ip protocol != {{ tcp, udp }} accept\n"
      "    th sport != {1}-{2} th dport != {1}-{2} accept\n",
      dotted(scope.address), scope.first_port, scope.last_port);
}

}  // namespace

uint32_t loopback_address(uint32_t node) {
  return 127U << 24 | 1U << 16 | (node / 250) << 8 | (node % 250 + 1);
}

std::string dotted(uint32_t address) {
  return fmt::format("{}.{}.{}.{}", address >> 24, address >> 16 & 255, address >> 8 & 255,
                     address & 255);
}

std::string firewall_script(const std::vector<Drop>& drops, const std::optional<Scope>& scope) {
  std::string rules;
  for (const Drop& drop : drops) {
    if (!is_nobody(drop.from) && !is_nobody(drop.to)) rules += rule(drop);
  }
  const std::string table =
      scope ? fmt::format("table ip drill_{:x}_{}", scope->address, scope->first_port)
            : "table ip drill";
  // Declaring the table first makes deleting it safe when it does not exist.
  std::string text = fmt::format("{0}\ndelete {0}\n", table);
  if (rules.empty()) return text;
  text += table + " {\n";
  if (std::ranges::any_of(drops, [](const Drop& drop) { return drop.burst.count() > 0; }))
    text += "  set bursts { type ipv4_addr . ipv4_addr; flags dynamic, timeout; }\n";
  if (scope) {
    text += fmt::format(
        "  chain output {{\n    type filter hook output priority 0\n    meta mark {} drop\n  }}\n",
        kDeafMark);
  }
  return text + "  chain input {\n    type filter hook input priority 0\n" +
         (scope ? exemptions(*scope) : "") + rules + "  }\n}\n";
}

void Firewall::enforce(const std::vector<Drop>& drops) {
  std::string script = firewall_script(drops, scope_);
  if (script == in_force_) return;
  write_file(folder_ / "rules.nft", script);
  run_to_end({{kNft, "-f", folder_ / "rules.nft"}, folder_ / "nft.log"});
  in_force_ = std::move(script);
}

void Firewall::clear() {
  in_force_.clear();
  enforce({});
}

}  // namespace pset::drill
