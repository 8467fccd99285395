// A message that MPI_Mprobe has matched is on no queue, so a revocation does not decline it. Its
// sender would wait for ever if the program went back to the rebuild without receiving it.
#pragma once

#include <mpi.h>

namespace pset::mpi {

// The program is about to receive it.
void forget_probed(MPI_Message message);

// Receives those of revoked communicators into nothing, as requests that have been freed.
void discard_probed();

}  // namespace pset::mpi
