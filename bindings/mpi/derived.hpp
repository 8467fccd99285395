// Communicators that the program derives from a generation's, with MPI_Comm_dup, MPI_Cart_create
// and their like, become part of that generation.
#pragma once

#include <memory>

#include "generation.hpp"

namespace pset::mpi {

// Once, after MPI_Init.
void prepare_for_derived();

// Null for one that is not the library's, and not derived from those.
std::shared_ptr<Generation> owner_of(MPI_Comm comm);
// Whether both are of one generation.
bool are_revoked_together(MPI_Comm one, MPI_Comm other);

// `generation` is ready, and the program is about to get its communicators.
void follow_derived(const std::shared_ptr<Generation>& generation);

}  // namespace pset::mpi
