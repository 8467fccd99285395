// Which worlds need pset-preload.so, the mends in preload/.
#pragma once

#include <span>

#include "launch/plan.hpp"

namespace pset::launch {

// Whether a word of the commands names a program that is linked to Debian's MPICH or to Open MPI,
// whose versions 4 and 5 have one name; or none names an MPI program, as with a script, and such a
// library is installed. The answer is for all of them together, since either every rank of a world
// has the mend or none.
[[nodiscard]] bool may_use_old_mpi(std::span<const Program> programs);

}  // namespace pset::launch
