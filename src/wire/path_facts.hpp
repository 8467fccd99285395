// What TCP has learnt of a connection's path. The C library's tcp_info lacks these fields, and the
// kernel's header can't be included beside it.
#pragma once

#include <chrono>
#include <cstdint>

namespace pset {

struct PathFacts {
  // The least, since the mean takes in acknowledgements that were put off for 40 ms.
  std::chrono::microseconds round_trip{};
  int64_t lost_packets = 0;  // before Linux 4.19, also those that were repeated needlessly
};

[[nodiscard]] PathFacts path_facts_of(int socket);

}  // namespace pset
