#pragma once

namespace pset::mpi {

// Finds the system's fcntl now, since that search is not safe in a signal's handler.
void prepare_for_file_locks();

// Polls for requests on files alone. Returns whether any is still open.
bool advance_file_requests();

}  // namespace pset::mpi
