// What the members of a communicator do together on a wider one.
#pragma once

#include <mpi.h>

#include <vector>

namespace pset::mpi {

// The ranks in `wider` of all who are in `comm`, on both sides of an inter-communicator, in rising
// order. Empty if this process is not in `comm`, or if somebody is not in `wider`.
std::vector<int> ranks_within(MPI_Comm comm, MPI_Comm wider);

// A barrier of those ranks of `wider`, of which this process is one. Returns MPI's code.
int barrier_among(const std::vector<int>& ranks, MPI_Comm wider);

}  // namespace pset::mpi
