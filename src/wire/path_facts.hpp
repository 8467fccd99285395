// What TCP has learnt of a connection's path. The C library's tcp_info lacks these fields, and the
// kernel's header can't be included beside it.
#pragma once

#include <chrono>
#include <cstdint>

namespace pset {

struct PathFacts {
  // The least, since the mean takes in acknowledgements that were put off for 40 ms.
  std::chrono::microseconds round_trip{};
  int64_t lost_packets = 0;   // before Linux 4.19, also those that were repeated needlessly
  uint32_t sent_packets = 0;  // with data; it wraps
  std::chrono::microseconds mean_round_trip{};

  // Whether a tenth of the packets since then have been lost, and more than one.
  [[nodiscard]] bool lost_many_since(const PathFacts& before) const;
  // Its packets are then lost for want of room, and more of them would make that worse.
  [[nodiscard]] bool has_queue() const;
};

[[nodiscard]] PathFacts path_facts_of(int socket);

}  // namespace pset
