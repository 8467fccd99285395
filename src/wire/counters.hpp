// What a transport has carried.
#pragma once

#include <cstdint>

namespace pset {

struct TransportCounters {
  uint64_t messages_sent = 0;
  uint64_t messages_received = 0;
  uint64_t bytes_sent = 0;
  uint64_t bytes_received = 0;
  uint32_t peers = 0;  // with an established link now
  uint32_t peak_peers = 0;
  uint64_t links_lost = 0;
  uint64_t links_refused = 0;   // for garbage or a wrong key
  uint64_t copies_sent = 0;     // datagrams
  uint64_t copies_used = 0;     // that brought bytes which TCP had not
  uint64_t copies_refused = 0;  // for garbage, or the key of no open link
};

}  // namespace pset
