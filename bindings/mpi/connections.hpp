// Nothing passes over TCP to or from a rank that has failed. An evicted one may be alive, and would
// get buffers that the program has taken back; a silent one would keep its socket open for ever.
#pragma once

namespace pset::mpi {

// For a rank of MPI_COMM_WORLD that has just been marked as failed.
void disconnect(int rank);

// Frees the buffers that Open MPI leaves on the closed connections of those ranks.
void free_closed_connections();

}  // namespace pset::mpi
