// A one-sided transfer is no request, so nothing in Open MPI ends one whose target has died. Here
// it is ended once that connection is closed, and the window's later calls fail.
#pragma once

namespace pset::mpi {

// Once, after MPI_Init.
void prepare_for_windows();

}  // namespace pset::mpi
