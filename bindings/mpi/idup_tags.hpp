// Each round of an MPI_Comm_idup would take its parent's next tag whenever some thread polls. Ranks
// would then disagree on the tag of the program's next collective, and mix the two calls' data.
// Here an idup takes one tag as it begins, and uses that for all of its rounds.
#pragma once

#include <mpi.h>

#include <functional>

namespace pset::mpi {

// Once, after MPI_Init. False if this Open MPI keeps its tags in another way.
[[nodiscard]] bool prepare_for_idup_tags();

// Runs the start of an idup.
int begin_with_own_tag(MPI_Comm parent, const std::function<int()>& begin);
// A new chain belongs to the idup that this thread is working on, if any.
void inherit_tag(MPI_Request chain);
// Runs one link of any chain.
int run_with_tag(MPI_Request chain, int (*link)(MPI_Request));

// For the stand-ins that a round goes through. Outside an idup they change nothing.
int schedule_with_tag(MPI_Comm comm, const std::function<int()>& schedule);
int tag_for_message(int tag);

}  // namespace pset::mpi
