// Silences a stopped process's connections, where no rule by address or port can pick them out.
#pragma once

#include <sys/types.h>

namespace pset::drill {

// A firewall with a scope drops all packets that leave with this mark.
constexpr int kDeafMark = 0x70736574;

// Its kernel drops whatever comes for its present sockets, and so acknowledges nothing. What those
// sockets send, such as a segment that now goes unacknowledged, has kDeafMark.
void deafen(pid_t child);

}  // namespace pset::drill
