// The ranks that are dead to this process's MPI: the launcher has said so, or a connection to them
// has broken. Either is for good, and such a rank may still be alive.
#pragma once

#include <cstddef>
#include <vector>

namespace pset::mpi {

// Ranks of MPI_COMM_WORLD, in the order of their failure, without the first `skipped`.
std::vector<int> failed_ranks(size_t skipped = 0);

}  // namespace pset::mpi
