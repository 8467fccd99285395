// A long MPI_Bsend is complete at once, so no wait ever ends it. If its receiver died, it would
// keep its part of the attached buffer for ever. This gives that part back.
#pragma once

#include <mpi.h>

#include <functional>

namespace pset::mpi {

// Once, after MPI_Init.
void prepare_for_buffered();

// Runs `begin`, which makes a buffered send of `count` of `type` to `peer`, or a persistent request
// for one.
int begin_buffered(size_t count, MPI_Datatype type, int peer, const MPI_Request* request,
                   const std::function<int()>& begin);

// Whether a send on a revoked communicator still has a part of the buffer.
bool is_buffer_held();

// Whether a send is under way that can still arrive.
bool is_sending_buffered();

}  // namespace pset::mpi
