// The part of watching MPI's connections that must be set up inside MPI_Init.
#pragma once

namespace pset::mend {

// MPICH's relatives have this handle for MPI_COMM_WORLD.
constexpr int kMpichWorld = 0x44000000;

// Call it once MPI_Init has succeeded, in a library with MPICH's own binary interface. The ranks
// then wait for each other in MPI_Finalize before any closes a connection, so an earlier break is a
// fault.
void watch_mpich_connections();

}  // namespace pset::mend
