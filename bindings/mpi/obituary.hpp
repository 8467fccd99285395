#pragma once

#include <cstdint>

namespace pset::mpi {

// Makes this process's MPI treat a rank of MPI_COMM_WORLD as dead, for good. Nobody else is told.
// It takes effect when MPI next makes progress.
void tell_mpi_of_death(uint32_t world_rank);

}  // namespace pset::mpi
