#pragma once

#include "deadline.hpp"

namespace pset::mpi {

// Finds the system's fcntl now, since that search is not safe in a signal's handler.
void prepare_for_file_locks();

// Runs Open MPI's poll for requests on files, which only one thread at a time may do.
int poll_files_unless_busy(int (*poll)());

// Polls for requests on files alone. Returns whether any that began before then is still open.
bool advance_file_requests(Clock::time_point begun_before);

}  // namespace pset::mpi
