// MPICH's ranks wait for each other before any closes a connection, so an earlier break is a fault.
//
// The wait stands in front of UCX and libfabric, and not of MPI_Finalize, so it does not matter how
// a program calls MPI. A rank without the preloaded library would never come to it. So each rank
// tells the launcher as MPI starts that it will wait, and none waits unless all have said so.
#pragma once

namespace pset::mend {

// Whether that address is in MPICH or one of its relatives.
[[nodiscard]] bool is_mpich(const void* caller);

// Whether this rank has told the launcher that it will wait, and has yet to come to that wait.
[[nodiscard]] bool is_before_last_barrier();

// Call it for each of MPICH's endpoints, before the ranks exchange their addresses.
void announce_last_barrier();

// While the rank waits, it calls `poll(queue)`, which is true if something has happened.
void poll_in_last_barrier(bool (*poll)(void*), void* queue);

// Only the first call after an announcement waits. True if all ranks have come.
bool pass_last_barrier();

}  // namespace pset::mend
