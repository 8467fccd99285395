#include "rig/cables.hpp"

#include <fmt/format.h>

#include "rig/child.hpp"
#include "rig/firewall.hpp"
#include "rig/system.hpp"

namespace pset::drill {

void Cables::run_ip(const std::string& script) const {
  if (script.empty()) return;
  write_file(folder_ / "cables.ip", script);
  run_to_end({{"ip", "-batch", folder_ / "cables.ip"}, folder_ / "ip.log"});
}

void Cables::lay(uint32_t address) {
  if (laid_.empty()) {
    const std::filesystem::path settings = "/proc/sys/net/ipv4/conf";
    for (const char* devices : {"all", "default"}) {
      write_file(settings / devices / "route_localnet", "1");
      write_file(settings / devices / "accept_local", "1");
      write_file(settings / devices / "rp_filter", "0");
    }
    // The rule for local addresses must come after the cables'.
    run_ip("rule add priority 2 lookup local\nrule delete priority 0\n");
  }
  if (!laid_.insert(address).second) return;
  run_ip(
      fmt::format("link add cable{0:x} up mtu 65535 type veth peer name port{0:x} mtu 65535\n"
                  "link set port{0:x} up\n"
                  "route add 127.0.0.0/8 dev cable{0:x} table {0}\n"
                  "rule add priority 1 from {1} iif lo lookup {0}\n",
                  address, dotted(address)));
}

void Cables::plug_all_but(const std::set<uint32_t>& addresses) {
  for (const uint32_t address : addresses) lay(address);
  std::string script;
  for (const uint32_t address : laid_) {
    if (!addresses.contains(address) && unplugged_.erase(address) != 0)
      script += fmt::format("link set port{:x} up\n", address);
  }
  run_ip(script);
}

void Cables::unplug(const std::set<uint32_t>& addresses) {
  std::string script;
  for (const uint32_t address : addresses) {
    if (unplugged_.insert(address).second)
      script += fmt::format("link set port{:x} down\n", address);
  }
  run_ip(script);
}

}  // namespace pset::drill
