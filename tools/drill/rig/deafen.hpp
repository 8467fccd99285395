// Silences a stopped process's connections, where no rule by address or port can pick them out.
#pragma once

#include <sys/types.h>

namespace pset::drill {

// Its kernel drops whatever comes for its present sockets, and so acknowledges nothing.
void deafen(pid_t child);

}  // namespace pset::drill
