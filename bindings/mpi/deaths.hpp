// What mpirun knows of ranks that have gone. Open MPI itself misses those that exit with an error.
#pragma once

namespace pset::mpi {

// By mpirun's word, which comes even during MPI_Init.
bool has_any_rank_died();

// Asks mpirun about this node's ranks, since it tells nobody of one that exits with 0 before any
// has got to MPI_Init. Another thread may be in that call.
void inquire_about_deaths();

}  // namespace pset::mpi
