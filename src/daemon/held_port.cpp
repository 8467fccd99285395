#include "daemon/held_port.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <fstream>
#include <sstream>

#include "base/address.hpp"

namespace pset {

Result<Descriptor> hold_port(Address address) {
  Descriptor port(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int on = 1;
  ::setsockopt(port.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  ::setsockopt(port.get(), IPPROTO_TCP, TCP_DEFER_ACCEPT, &on,
               sizeof on);  // probes fill no backlog
  const sockaddr_in name{.sin_family = AF_INET,
                         .sin_port = htons(port_of(address)),
                         .sin_addr = {htonl(ip_of(address))}};
  const bool held =
      ::bind(port.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) == 0 &&
      ::listen(port.get(), SOMAXCONN) == 0;
  if (held || errno != EADDRINUSE) return port;
  return fail(PSET_CONFLICT,
              "cannot listen on {}: address already in use; if another job has it, give all of "
              "this job's daemons another --job or --port",
              to_string(address));
}

bool is_ephemeral(uint16_t port) {
  unsigned first = 0;
  unsigned last = 0;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first >> last;
  if (port < first || port > last) return false;
  std::ifstream reserved("/proc/sys/net/ipv4/ip_local_reserved_ports");
  for (std::string range; std::getline(reserved, range, ',');) {
    std::istringstream ends(range);
    if (!(ends >> first)) break;
    if (!(ends.ignore() >> last)) last = first;
    if (port >= first && port <= last) return false;
  }
  return true;
}

}  // namespace pset
