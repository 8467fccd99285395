// Requests that the program has freed while they were under way. The library keeps them to their
// end, since nobody else can wait for them after a fault, and since Open MPI takes an error in a
// send without an owner for fatal.
#pragma once

#include <mpi.h>

namespace pset::mpi {

// It is really freed some time after it is complete.
void keep_freed(MPI_Request request);

// Whether one of a revoked communicator can still touch its buffer.
bool is_any_freed_open();

// Whether a send is under way that can still arrive.
bool is_sending_freed();

}  // namespace pset::mpi
