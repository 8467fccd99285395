// Keeps one rule after a fault: once a call or a request has ended, none of its transfers writes to
// its buffers, or sends from them to a living rank, and a failed transfer never counts as a
// success.
//
// Open MPI 5.0 breaks it in four ways, which the stand-ins in transfers.cpp undo:
//
// - A collective that fails frees its other requests, and they run on. So does MPI_Waitall with
//   those that have failed, but have yet to end.
// - A request to or from a dead rank is used again at once, while pieces of its message, which name
//   it by its address, are still to come. They then go into the next message.
// - Long messages are written to the buffer, or read from it, behind the request's back.
// - A send that its receiver has declined succeeds.
#pragma once

#include <mpi.h>

#include <cstdint>

namespace pset::mpi {

// Before MPI_Init.
void tune_transfers();

// After MPI_Init: whether Open MPI's messages really pass through the stand-ins.
bool are_transfers_guarded();

// A receiver that has revoked declines a send. That may be the first news of a fault here.
bool was_send_declined();
void forget_declined_sends();

// It rises as long as any message makes progress.
uint64_t pieces_moved();

bool is_receive(MPI_Request request);

}  // namespace pset::mpi
