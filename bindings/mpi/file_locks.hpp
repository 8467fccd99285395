#pragma once

namespace pset::mpi {

// Finds the system's fcntl now, since that search is not safe in a signal's handler.
void prepare_for_file_locks();

}  // namespace pset::mpi
