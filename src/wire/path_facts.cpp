#include "wire/path_facts.hpp"

#include <linux/tcp.h>
#include <netinet/in.h>

#include <algorithm>

namespace pset {

PathFacts path_facts_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  // Until the first sample the least is all ones, and the mean 0.
  return {std::chrono::microseconds(std::min(info.tcpi_min_rtt, info.tcpi_rtt)),
          int64_t{info.tcpi_total_retrans} - info.tcpi_dsack_dups};
}

}  // namespace pset
