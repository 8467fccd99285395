// Open MPI derives a communicator in a chain of exchanges, and most links ignore a failure of the
// one before. They go on with garbage, and can unregister some other communicator. Here a failure
// ends the chain.
#pragma once

#include <mpi.h>

#include <span>

namespace pset::mpi {

using Link = int (*)(MPI_Request chain);

// What to run in place of `link`, which may be null: it does the same, unless the chain has failed
// or its parent communicator is revoked.
Link guard_for(Link link);

// MPI_Isendrecv is a chain too, and nobody looks whether its exchanges have failed. They must stay
// until the link after them runs.
void watch_exchanges(MPI_Request chain, std::span<MPI_Request> exchanges);
// A hook for threads that wait in MPI.
int end_failed_exchanges();

}  // namespace pset::mpi
