// A one-sided transfer is no request, so nothing in Open MPI ends one whose target has died. Here
// it is ended once that connection is closed, and the window's later calls fail.
#pragma once

#include <string>

namespace pset::mpi {

// Once, after MPI_Init.
void prepare_for_windows();

// Some transfer that this rank began on a revoked communicator's window may yet write to memory.
bool is_any_window_transfer_open();

// After a rebuild on that set, to which each member came with its transfers done. Frees those of
// the set's windows that the program had freed while a peer's transfer could still reach them.
void retire_windows_of(const std::string& whole);

// Polls. If this thread is waiting in a call on a revoked communicator's window, it then
// throws, and that call fails.
int poll_or_leave_window(int (*poll)());

}  // namespace pset::mpi
