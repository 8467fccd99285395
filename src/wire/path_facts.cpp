#include "wire/path_facts.hpp"

#include <linux/tcp.h>
#include <netinet/in.h>

#include <algorithm>

namespace pset {

bool PathFacts::lost_many_since(const PathFacts& before) const {
  const int64_t lost = lost_packets - before.lost_packets;
  return lost > 1 && 10 * lost >= int64_t{sent_packets - before.sent_packets};
}

// A delayed acknowledgement adds 40 ms without one.
bool PathFacts::has_queue() const {
  return mean_round_trip > round_trip + std::chrono::milliseconds(50);
}

PathFacts path_facts_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  // Until the first sample the least is all ones, and the mean 0.
  return {std::chrono::microseconds(std::min(info.tcpi_min_rtt, info.tcpi_rtt)),
          int64_t{info.tcpi_total_retrans} - info.tcpi_dsack_dups, info.tcpi_data_segs_out,
          std::chrono::microseconds(info.tcpi_rtt)};
}

}  // namespace pset
