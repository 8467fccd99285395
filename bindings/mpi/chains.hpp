// Open MPI derives a communicator in a chain of exchanges, and most links ignore a failure of the
// one before. They go on with garbage, and can unregister some other communicator. Here a failure
// ends the chain.
#pragma once

#include <mpi.h>

namespace pset::mpi {

using Link = int (*)(MPI_Request chain);

// What to run in place of `link`, which may be null: it does the same, unless the chain has failed.
Link guard_for(Link link);

}  // namespace pset::mpi
