// Fortran's calls that complete requests. Open MPI's own pass nothing back after an error, though
// requests have been freed by then. The program would wait for those again, and crash.
#pragma once

namespace pset::mpi {

// Once, after MPI_Init.
void prepare_for_fortran();

}  // namespace pset::mpi
