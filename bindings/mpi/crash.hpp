// A rank that fails while its job goes on must die of a signal. If it exits with a status other
// than 0, or aborts, mpirun counts it as two ranks: it then kills those that are still at work once
// its count is full, and may deadlock. Nor does it always tell the other ranks.
#pragma once

namespace pset::mpi {

[[noreturn]] void crash();

// For an abort after the job's end. Returns if no other rank gives mpirun an error within a moment.
void crash_if_another_rank_fails();

// Once, after MPI_Init. After the job's end, a rank then waits in exit() until all have got that
// far, if it or another has an error for mpirun. Only one passes that on, and the rest crash().
void watch_exit();

// While this is on, exit() with a status other than 0 ends in crash(), unless the job has ended.
// All else that happens at an exit comes first.
void crash_at_failed_exit(bool on);

}  // namespace pset::mpi
