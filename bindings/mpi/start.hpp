// MPI_COMM_WORLD is the launcher's stock of rank numbers, and most of them are nobody's.
#pragma once

#include <mpi.h>

namespace pset::mpi {

// pset_mpi_init. Throws Refusal for a program or an MPI that can't work with this library.
void start_mpi();

// Ends the job with the reason if `comm` is MPI_COMM_WORLD. An error code would not do: a program
// that reads its settings there does not check it.
void refuse_world(MPI_Comm comm);

}  // namespace pset::mpi
