// All that this library needs of Open MPI 5 beyond the MPI standard and its ULFM extension.
#pragma once

#include <cstdint>

namespace pset::mpi {

// Before MPI_Init.
void tune_open_mpi();

// After MPI_Init: from now on, each thread that waits in MPI calls `hook` again and again. The hook
// returns 0.
void call_while_waiting(int (*hook)());

// A thread that waits in MPI polls again and again, which takes in messages for all threads.
using Poll = int (*)();

// From now on `wrapper` runs in place of each poll. It returns what `poll` returns, or never: the
// other threads go on without its caller.
void wrap_polling(int (*wrapper)(Poll poll));

// Asks mpirun to kill a rank of MPI_COMM_WORLD. It returns before the death, and mpirun reports
// such a death to nobody.
void kill_rank(uint32_t world_rank);

// Makes this process's MPI give up its messages to and from that rank. The rank must really be
// dead: a late answer from it could complete some other message.
void report_death(uint32_t world_rank);

}  // namespace pset::mpi
