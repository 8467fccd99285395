// To other daemons a closed port means a dead one. So a daemon that starts listens while it reads
// its log, before it can answer.
#pragma once

#include "base/descriptor.hpp"
#include "base/ids.hpp"

namespace pset {

// Fails with PSET_CONFLICT if it is in use. Any other trouble is for the real listener to report.
[[nodiscard]] Result<Descriptor> hold_port(Address address);

// Whether this node's kernel may give the port to any outgoing connection.
[[nodiscard]] bool is_ephemeral(uint16_t port);

}  // namespace pset
