#include "launch/environment/root_port.hpp"

#include <netinet/in.h>

#include <regex>

#include "base/address.hpp"
#include "base/descriptor.hpp"
#include "base/job_identity.hpp"
#include "os/procfs.hpp"

namespace pset::launch {

// Each world has another port, so that a replaced rank can't join the new ones, and no closed
// connection holds it. Outgoing connections get none from that range. Worlds that may share a
// node have theirs from the log.
std::optional<uint16_t> root_port_of(const World& world) {
  if (!world.root) return std::nullopt;
  const uint16_t port = world.root_port != 0 ? world.root_port : default_port_for(world.name());
  return port == port_of(*world.root) ? port ^ 1 : port;
}

bool is_root_port_taken(const World& world) {
  const std::optional<uint16_t> port = root_port_of(world);
  if (!world.root || !port || !world.is_local(0)) return false;
  // PyTorch listens on every address. Pretend nodes leave each other's alone.
  const uint32_t ip = is_loopback(ip_of(*world.root)) ? ip_of(*world.root) : INADDR_ANY;
  const sockaddr_in name{AF_INET, htons(*port), {htonl(ip)}};
  const Descriptor probe(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int yes = 1;
  setsockopt(probe.get(), SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
  return bind(probe.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) != 0 &&
         errno == EADDRINUSE;
}

bool has_root_port_a_listener(const World& world) {
  if (!is_root_port_taken(world)) return false;
  const std::regex listener(fmt::format(":{:04X} 0+:0000 0A ", root_port_of(world).value_or(0)));
  return std::regex_search(contents_of("/proc/net/tcp") + contents_of("/proc/net/tcp6"), listener);
}

}  // namespace pset::launch
