// Partitioned sends and receives, in place of Open MPI's. Those run on a copy of MPI_COMM_WORLD,
// which spares never help to make and no revocation reaches, and they report no error.
//
// Here all partitions travel as one message on the program's own communicator, once the last is
// ready. The standard allows that.
#pragma once

namespace pset::mpi {

// Once, after MPI_Init.
void prepare_for_partitioned();

}  // namespace pset::mpi
