// What libpset's public calls owe to the MPI library.
#pragma once

#include "pset.h"

namespace pset {

// A member's detach is a crash, so it waits wherever its exit would.
void outwait_peers_before_detach(pset_process& process);
// A leave ends its world too. `is_patient` if the call has no time limit.
void outwait_peers_before_leave(pset_process& process, bool is_patient);

}  // namespace pset
