// Reads running programs' files, whose file system may hang, without holding up the launcher.
#pragma once

#include <sys/types.h>

namespace pset::launch {

// Statically, so that a preloaded library does not see its MPI_Init. False while that is unknown.
[[nodiscard]] bool has_mpi_linked_in(pid_t pid);
// That MPI names a variable that leads to the launcher, and the process has been given it.
[[nodiscard]] bool can_call_launcher(pid_t pid);

}  // namespace pset::launch
