// Which of a rank's processes a signal is for.
#pragma once

#include <sys/types.h>

#include <set>
#include <vector>

namespace pset::launch {

// Those of the rank's session that heed a warning, with what they have started: the MPI program,
// and any that catch or ignore it. A shell in front of them, or a `tee` beside them, would only die
// of it. Empty if none heeds it.
[[nodiscard]] std::vector<pid_t> audience_of(pid_t rank, int warning);
// Only those that have a handler for it by now.
[[nodiscard]] std::vector<pid_t> handlers_of(pid_t rank, int warning);
// The process groups of the rank's session. `timeout` makes one of its own, for example.
[[nodiscard]] std::set<pid_t> groups_of(pid_t rank);

}  // namespace pset::launch
