// What a daemon says about itself.
#pragma once

#include "local/admin.hpp"
#include "node/node.hpp"
#include "wire/transport.hpp"

namespace pset {

// They outlive incarnations.
struct DaemonCounters {
  TransportCounters transport;
  uint64_t syncs = 0;
  uint64_t disk_failures = 0;
};

// All of the status that needs no node.
[[nodiscard]] admin::Status daemon_status(const Host& self, const DaemonCounters& counters);
void add_node_status(admin::Status& status, const Node& node, Time now, bool with_roster);

}  // namespace pset
