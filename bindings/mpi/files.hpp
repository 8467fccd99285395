// A collective write succeeds only once every rank has come to the end of its part. Each writes its
// own, so without a barrier the call would succeed beside a dead rank's hole.
#pragma once

namespace pset::mpi {

// Before MPI_Init.
void tune_files();

}  // namespace pset::mpi
